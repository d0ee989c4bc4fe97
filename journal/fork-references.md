# Holders keep references to forks

## Problem

A fork reads its shared ticks from its ancestors' directories. The leader decided from etcd's run list which of those to remove, so a list that had lost a fork
removed that fork's ticks. The guards tried to detect an incomplete list: announcements, remembered, awaited and missing nodes, inherited tombstones, and no thinning for another model version.
They left two ways to lose ticks (bug-early-recovery-purges-shared-ticks, bug-new-leader-denies-run), and stopped all removals after two machines were lost (bug-replaced-machines-block-removal).
Each guard asked a question that silence cannot answer: does a fork exist on nodes that are down?

## Design

The question is now local. A node removes a copy unless its own disk has a reference, and a copy without a reference does not count for the fork. So a node that
knows nothing of a fork holds nothing on which that fork relies. docs/protocol.md has the rules.

| Option | Outcome |
| --- | --- |
| Hard-link the shared segments into the fork's directory | Rejected. The parent's later repairs, refills and drains would not count for its forks, so each fork would copy them again. Retired directories may be read-only, and the open segment keeps growing |
| A marker file per fork in each holder's directory of the parent | Rejected. Repair makes new holders at any time, and each would need the markers of all descendants before its copy counts |
| Every node stores every fork's reference | **Chosen.** The nodes already stored every run's ID, so it adds no round trip and 13 bytes per fork. Any node is a valid target of a repair |
| The leader tracks which node has stored a reference | Rejected. That is outdated when the node's file is damaged. The node says it in each inventory |
| Store only the parent, and follow the chain | Rejected. It needs the lifecycles of deleted ancestors, which earlier releases did not store. A tombstone drops the list of ancestors, so only live forks cost space |
| Put the thinned tick count into the lifecycle | Rejected after a first draft. It is not monotone: after a loss of the history, or with a node that is newer than a restored backup, its maximum would thin ticks inside the retention window |
| Mark old runs negatively when a node converts its file | Rejected. 6e5e9a0 wrote no file until the first deletion, so a missing file would have to mark all directories, and any damaged file would then stop removals in the whole cluster |
| Mark new runs positively, in the spec | Rejected. The manifest can outlast all references. The mark is in etcd's entry and in the lifecycle, so it is lost with them |
| Collect automatically when all known nodes have reported | Rejected, see below. It would be right for runs that eac698f submitted, but needs a second rule for the others |

The leader still delays removals until it has read the listed specs and the working nodes' lifecycles. Safety does not need that. It lets a returning node keep a
copy that repair would otherwise make again.

## What is undecidable

**Forks of earlier releases.** Three nodes of 6e5e9a0 hold a run, and etcd is lost. In one history there are no other nodes. In the other, three nodes that are down have a fork, of which 6e5e9a0 left
no trace elsewhere. The reachable disks are equal, and `cluster recover` sees all nodes that anything names. So neither a recovery nor a deletion can release the records; only the operator knows
the set of machines. `throng cluster collect` is that statement. The cost is one upgrade step, and a node that eac698f had drained shows `draining` until then if it has records of a deleted or thinned run.

**Drains of silent nodes.** Nodes A and B of two hosts are down. Either they were lost in turn, or they alone committed a run and etcd was then restored (bug-replaced-machines-block-removal has both
histories). "Drained" is true in the first and false in the second. Likewise, the ID of an idle node that died under 6e5e9a0 cannot be told from a mistyped one. Both drains are refused, and the message names `--lost`.
Removals no longer have this problem, because A and B keep their own references.

**A fork whose shared ticks have no reachable copy** is still acknowledged, because its inputs are on two hosts. The absent holders may later remove their copies under a leader that has
lost the fork. The fork then recomputes those ticks, as it does after 30 s anyway. Refusing it would put an audit of the parent on the path of every fork.

## Failures

- Seed 379 flipped a bit in the file of a running node. The loss check compared only sizes, so the node kept reporting a reference that a restart would have lost. The check now verifies the checksum.
  The seed failed only after the checker had stopped counting copies without references.
- A node refuses frames of a run that it has removed, so that late ones create no directory. Repair copies an orphan's ticks into its parent's directory, so a node that removed the parent before it knew the fork
  would have refused them until its restart. A new reference lifts the refusal.
- Seed 608 killed the nodes after they had stored a manifest and before the first sweep, and then restored etcd. That unacknowledged run had lost its mark, and needed a collection. This is conservative, and stays.
- The first version awaited every working node before it acknowledged a fork. A node whose disk cannot be read is not quarantined, so it blocked all forks. No seed had that fault for long enough; a review found it.
  A node that answers with errors is no longer awaited, and its copies do not count.
- A node that was fetching a run's world when the run was deleted kept it in its cache. The deletion used to take two requests, and the second had mostly hidden that. A fetch that ends after the eviction now repeats it.
- A collection directly after a recovery was refused for a run that had just been listed, because the set of unlisted runs lagged by one sweep.

## Checks

| Planted bug | Caught by |
| --- | --- |
| A deletion ignores references | Seed 5 |
| Thinning ignores references | Seed 254 |
| A node reports a reference that it has not written | Seed 9 |
| A copy without a reference counts | `ACopyWithoutAReferenceDoesNotCountForTheFork` |
| A fork is acknowledged before its references | `AForkIsAcknowledgedOnlyAfterEveryWorkingNodeHasItsReference` |
| Runs of an earlier release count as collected | `CollectionTest` |

Seeds shift when a kind of fault is added.

## Size

`RunSweeper` went from 578 lines to 437, and the rule that removes records is one function of 30. The run list's code as a whole did not shrink by this change: with the node's side, the recovery, the registry and the schema it
went from 1,909 lines in 11 files to 2,155 in 25. References, the collection and the conversion are new, and they outweigh the deleted guards.
