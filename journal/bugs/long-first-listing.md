# A first listing that outlasts the timeout

The first listing of a directory ran under its caller's deadline and began at the first key each time. A directory of 1.25 million claims gave
`EIO` in 7 of 7 attempts, and three attempts sent 3,308 requests for 1,250 pages.

| Option | Verdict |
|---|---|
| Continue in the background after the caller has gone | The caller still fails, and nothing bounds the work that nobody waits for |
| Keep the position in the leader's memory | A failover starts again |
| Return entries as their pages arrive | Best for users. But names sort differently from keys (`a.b` precedes `a/`, and escapes move names), so a page of keys is no range of names. Not built |
| **Store the marker with each page, and answer each page's request with an empty page** | Chosen |

The marker is in the command that applies the page, so it costs no commit. An empty page gives the host a new timeout, and is sent only after progress.
A strict mount still lists under one timeout, but each attempt continues the last.

The first entry still comes only after the last page of keys.
