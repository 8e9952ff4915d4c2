# Comparing both sides on a live cluster

A comparison under load always finds disagreements. Two rules could separate them from real differences:

- Trust the key table, and ignore a key that is marked or has an intent. This hides the faults that an audit should find:
  a mark that is never processed, and a lost event, which leaves no mark at all.
- Observe from outside: a path is a difference if it disagrees in exactly the same way (inode, change count and version
  id) for the 60 s in which the sides must converge. We chose this one. A healthy run ends as soon as its suspects have changed.

Its limit is that a path that is rewritten constantly and never converges counts as in flight; the export lag shows that case.

Names and keys do not sort alike (`out`, `out.txt`, `out/`; escaped names), so a strict merge of the two listings would
need a reordering buffer. Instead each page is matched as a set, and whatever is left over is inspected by itself.

One run under `bench claims --load 0.03`, on tmpfs: 48,996 files in 18,640 directories in 4.6 s, with 56 changes in flight and
no difference. After the load and a drain: 59,444 files in 2.9 s, with none of either.
