# Three faults that were seen once (open)

Testers (models) saw each of these once on release ea1c0f74. None has been reproduced, and no test shows them.

- etcd used 1.1 GB with large run definitions.
- A healthy node was quarantined for round trips of 30 ms.
- A refill found "no record".

By estimate, about 225 long runs exhaust the leader's memory mappings.
