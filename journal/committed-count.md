# The committed count of a run directory has one writer

**Problem.** A crash can fall between the two appends of a commit mark. A reader that counted a mark on one node showed ticks that the loss of
that node took away again (`bugs/K1-*`). Readers stored the count themselves, which a reader without write permission cannot do.

| Option | Result |
| --- | --- |
| Ignore a mark with one copy | It cannot be told from a mark that lost a copy after clients saw it, so the count falls after one disk fault |
| `throng run` stores the count that it polls | The coordinator's HTTP clients see ticks up to 100 ms earlier, so after a crash the directory shows fewer ticks than a client was told of |
| The larger of that count and the marks with two copies | Falls when one of the two copies is lost |
| **The coordinator stores the count before etcd's marked count** | Chosen. Every client's count comes from etcd's, so the file bounds all of them, and two nodes have marked all of its ticks |

It is a decorator of the metadata store and no part of the committer, because a new leader and a resume with a new etcd also raise the marked count, and
all of them pass through that one call. It adds one synced, empty file to each write that raises the count.

A first version also restored the last mark of a finished run from the count. That hid a history whose last batch was damaged in every copy, which
`run --resume` should repair, and `test_resume_writes_a_missing_finished_marker` failed. A finished run now ignores the count.
