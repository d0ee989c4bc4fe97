# The removal of surplus copies stops commits (open)

- **Found by:** the tester of limits (a model), in 2 of 2 attempts on release ea1c0f74: a node is killed at tick 450,000, and returns after the repair.
- **How it showed:** About half a minute later, commits stopped for about 3 s, and healthy nodes were quarantined for slow writes.
- **Probable cause, from reading:** After a segment is dropped, `SpanIndex::list_spans` reads the directory of every frame under a mutex that the disk thread needs.
- The case did not recur in one run after the fixes of L1 and L5. That proves no fix, and no test shows it.
