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

Builds with the same rules could still disagree about ghosts or any other message; the independent check found a commit that changed the encoding of
reads. A second hash covers the sources of all messages. It is compared between processes and not with the run, because any correct exchange
gives the same states. I first compared it only in `Prepare`, which would have left reads and repair unguarded. Rolling upgrades are now possible only
for changes outside both sets of sources.

A leader also uses the model, to find the end of a run and the regions near lanes. One with another version leaves the run alone instead of
failing it, because an upgrade must not destroy a run.

## The world file is an input too

A node verified the world file once and then used a mapping of it. The independent check flipped bits in the file under a running node, and in 2 of
4 tries the run committed wrong digests without an error.

| Option | Result |
| --- | --- |
| A private copy per process | 59 MB per node at 5 M agents: 189 more bytes per agent with 16 nodes on one machine |
| Hash the mapping before each report | About 10 ms each time |
| A copy in `/dev/shm` | Outlives killed processes |
| **A sealed memfd, which the processes of a machine find through a lock on the file** | One copy per machine, freed with its last user |

The scrub compares the file with that copy, so it now covers a world in use; one of 101,000 simulator seeds had failed for that.
