# The model version

## Problem

Two machines with an older build joined a cluster, and it committed digests that differed from the reference, without an error. Nodes
compared a number that a developer had to increment.

## Options

| Option | Result |
| --- | --- |
| Increment it when the golden digest changes | Used at first. It misses any change that the golden scenario does not exercise |
| Compare a self-test's digest when a node joins | The same blind spot |
| Recompute the last ticks before a resume, and accept any build that matches | Evidence, not proof: the changed rule may first apply later |
| Hash the executable | Forbids mixing processors, compilers and any upgrade |
| **Hash the sources of the rules** | Cannot be forgotten. It errs on the safe side: a pure optimization of the step also changes it |

The price is that a run can be resumed or forked only by a build whose rule sources are the same. Any build still reads it, and a run is a
function of its definition, so it can be computed again. Comment lines and layout do not count, and neither do the protocol, storage or the compiler:
the world file has its own hash. The hash has 32 bits, so that the stored format did not change.

A leader also uses the model, to find the end of a run and the regions near lanes. One with another version leaves the run alone instead of
failing it, because an upgrade must not destroy a run.
