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
records would have needed their own catalogue and repair. The price is that runs of up to 50,000 agents, which sample every
10th tick, save nothing: a snapshot is about as large as ten deltas.

The setting is stored in the history, not in the run's options. Otherwise a resume or a fork could thin ticks that were written
without the snapshots.
