# Retention

## Problem

30 million agents store terabytes per simulated hour. A user must be able to give up old ticks without losing reports, and
without weakening recovery or repair.

## Options

- **Compact old segments in the background:** decode the chains at each kept tick, write snapshots, delete the segment. It
  decodes everything twice, once per copy, and a crash in the middle needs its own recovery. Not built.
- **Keep the staggered snapshots that exist anyway.** They are at different ticks in different regions, so no whole tick would
  remain. Not built.
- **Write the kept ticks as snapshots at once, into segments of their own (kept).** Thinning is then the deletion of whole
  files, which is idempotent. A marker record routes the frame, so that repair copies land in the right segment without knowing
  the run's settings. The cost is one more snapshot per interval, in all regions at the same tick.

The kept ticks are those at which density is sampled, because reports read every sample. With a separate interval, density
records would have needed their own catalogue and repair. At first that held for every run, so those of up to 50,000 agents kept a
snapshot of every 10th tick: 1.1 bytes per agent-step, more than the deltas that it replaced. The test had counted only the
segments that thinning deletes. The interval is now at least 50 ticks, and such runs report density at that interval. The city of
100,000 agents then keeps 68 of 195 MB after 1,500 ticks with `--retain-ticks 100`.

The setting is stored in the history, not in the run's options. Otherwise a resume or a fork could thin ticks that were written
without the snapshots.
