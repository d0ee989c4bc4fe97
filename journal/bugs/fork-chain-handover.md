# A handover takes time in proportion to the depth of a chain of forks (open)

**Found by** the core tester (a model), in one trial.

**How it showed.** With a chain of 300 forks, a drain took 41 s and SIGTERM 62 s. With 1,000 runs and no such chain they took 6 s. About 550 levels should exceed the timeout of 110 s, after which the node exits with status 3.

**Probable cause,** from reading: each fork waits for its ancestor's repair (`Repairer::await_ancestor_repair`), and then audits again.

No fix was tried, and it has no test.
