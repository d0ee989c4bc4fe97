# Responses on stale streams

A test of refills under retried reads found no refill segment within 9 s, but one within 40 s. The first guess, that reads starve the refill, was wrong.
The refilling nodes had lost power and restarted. A holder still had a stream to the previous process, which broke at its first response. The caller saw nothing,
so its fetch timed out after 30 s, and the leader waited 10 s more. Any call to a peer could lose its response in that way.

| Option | Verdict |
| --- | --- |
| Close the streams to an address when a new process sends from it | Not built: it would also close fresh streams, and so end generations |
| Send the recent responses again | Not built: it holds their payloads in memory |
| Send an error for each call that was answered in the last 2 s | Chosen: it needs no new message, and a caller that has the response ignores it |

A refill repeats a failed fetch once, within the same timeout, so that the error does not cost the leader's 10 s either.
