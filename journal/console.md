# The console

A cluster's URL answered a browser with a JSON error, and the viewer could only watch what a command had made.

## Where it is served

| Option | Result |
| --- | --- |
| In the coordinator | Rejected without a trial. It would compile scenarios in the process that commits ticks, which links no GIS library, and every browser would need a client certificate |
| A lasting process of each local cluster | Rejected without a trial: one more process in every cluster test, and in `cluster status` |
| In `throng view`, on the user's machine | Chosen. It has the user's key, so the cluster's own checks decide the rights, and the server's guards against other origins and users already existed |

A coordinator without TLS starts such a console on the first request for `/`, and redirects to it. The console ends when `getppid` changes. `PR_SET_PDEATHSIG` would have fired
when the connection's thread ended.

## Each action is a command

The console starts `submit`, `run`, `fork`, `report` and `compare` as child processes, and reads their logs. Calling their functions would have needed a second way to return warnings,
and `run` installs signal handlers and holds a lock of its process. A child also returns the compiler's memory, and a run in a directory outlives the console. The main thread starts the runs: a connection's
thread lowers its priority for large reads, and a child would inherit that.

The only new logic is in `fork`. Without `--tick` it takes the last tick that the events leave unchanged, and for a queued parent it submits a whole run. The second case appeared
on a screenshot: the map of a queued run offers a variant, and on a shared cluster that is the common case.

## Uploads

All readers of a scenario pass through two functions of `input_file.cpp`, so one check there confines `base`, patches, geometry, rasters and censuses, and any later key. The command
changes into the upload's directory while it compiles. Messages then have the user's own paths, and the key of the world cache, which includes the path, does not change from upload to upload.
The browser announces all paths and sizes first, so a limit is refused before a byte is sent.

## The list

An outcome needs a run's whole history, so the list has only what the cluster's status or a few `stat` calls give, and the 25 visible rows fetch the rest, three at a time.
With 1,000 runs the list appears in 0.6 and 0.7 s, and the outcomes in 3.6 and 3.2 s, one of them of 100,000 ticks (one run each with Clang -O1 and GCC -O3, at a load average of 95 to 160).

| Main job, in seconds | Demo, three runs | 1 M agents, 300 ticks |
| --- | --- | --- |
| Upload, compile, submit | 1.4 to 3.1 | 2.8 |
| Until the list shows it finished | 1.4 to 2.0 | 10.6 |
| Open the map | 1.4 to 1.9 | 2.3 |
| Start the variant, and open both maps | 1.8 to 1.9 | 2.8 |
| Until the variant is finished | 2.2 to 2.5 | 6.8 |
| Comparison | 1.0 to 1.2 | 1.6 |
| All, with loading the page | 11.0 to 11.9 | 27.4 |
| The three commands | 4.3 to 4.7 | 27.6 |

The load average was 75 to 95 on 32 cores, so the equal times of the city show only that the console's few seconds are within the noise.

## What went wrong

- The expected end is that of the commands' progress line. For the demo at `--rate 20` it said 18 s where about 85 s remained: it assumes that ticks get cheaper as agents leave, and that the present flow lasts. This is not fixed.
- Columns of fixed widths left the name no room in a window of 900 pixels. A browser test found it, since its click landed on the owner.
- A separate overlay for picking shapes was dropped before it was built, because the viewer's inspection needed the same picking. The console only fills a part of the viewer's card.
- A Content-Security-Policy without `unsafe-eval` breaks Playwright's `wait_for_function`.
