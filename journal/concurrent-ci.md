# The stages of CI run side by side

**Problem.** `.ci/run` took 43 minutes on 32 cores. It built four configurations in turn, and the Python tests, which mostly wait, left the cores idle.

| Change | Effect |
| --- | --- |
| Fast linters first | A format error fails after 40 s, not at the end |
| All other stages at once | The run is bound by its CPU time. Tests with real timeouts have the highest priority, then the builds that tests wait for, then the rest |
| One file per source directory in the three Clang builds | Groups by directory, not batches of a fixed size, so that adding a file cannot expose a collision of names elsewhere. Tests share precompiled headers instead, because they repeat helper names |
| ccache | No gain on a fresh machine; a second checkout builds the release in about a minute |

The gain of each change by itself was not measured, because the machine was never idle. Under contention the stages took about these CPU seconds: clang-tidy 10,700 (extrapolated
from 185 of 633 files), the release build 5,800, the address build 3,700, the four toolchains of the golden digest 2,900, the fuzzers 1,800, and the planted bugs 1,350.
clang-tidy parsed the same library headers for each file, so it now takes each directory of `src/` as one translation unit.

A run failed in the Python tests under AddressSanitizer, and only the log's last lines were kept, which did not name the test. So a failed stage now repeats its last lines
at the end. Repeating those tests under load failed once in three runs: a test removed a running node's directory while the node restored it. The Python tests of the three builds
now also take turns, because they all have the highest priority.

**Wrong guess.** At first the sanitizer builds had a lower priority than the release's C++ tests. They are the critical path, and were only a quarter done after 14 minutes on a busy machine.

The load exposed [a race of ports](bugs/resume-changes-url.md) that serial stages had hidden.

**Planted bugs need tests of their own when the system changes.** With a horizon of 1,024 ticks, no random run is long enough to exceed it, and the small scenarios no longer
depended on a recovery's congestion tables. Both bugs went through all or most of 2,000 seeds, which also cost 2,000 CPU seconds.
