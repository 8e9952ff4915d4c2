# Attributes belong to the name

Each side stated all attributes at each write, although it knows only some. A PUT turned a `1001:2000 0660` file into `root 0644`,
a save by backup and rename dropped the object's tags, and three kinds of change left the mtime where `cp -u` and rsync skipped them.
Only the chosen options were built. The numbers are counts from the code, not timings.

## Permissions of a new key

| Option | Cost | Problem |
|---|---|---|
| Copy the parent's into each directory record | A message per implicit descendant at each `chmod` | A subtree import creates directories before their ancestors' markers are read |
| Compute them at each `stat` | None at import | A `chmod` of a directory would open existing files |
| Walk the importer's directory cache (chosen) | One cache read per path component, no request while the lease lasts | |

`chmod` already recalls that cache, so a PUT after it gets the new values. If an ancestor's marker is unread, the entry is completed
at its first lookup. Reading the marker during the import would make one key's worker wait for another's.

The first version failed its test when a client wrote a marker with permissions and then a key below it: events are unordered, and the
cache kept the directory's earlier permissions for up to a second. Deferring every key of a new prefix would cost the claims workload a
HEAD per new claim. Instead the marker's import corrects the entries that were imported after it was written, among the first 4,096 of each directory.

That left a new prefix as open as its parent until the marker's event arrived. The import that creates a directory now sends a HEAD for its marker first.
The claims workload does not show that cost: 1.49 HEADs and lists per PUT before and 1.44 after (one run each at 0.02x, with different seeds). Reading the marker at the
first lookup instead would put a bucket request into a `stat`. A marker over an existing directory is a `chmod` that applies with its import. Until then a new key is
as open as the directory that the mount shows. Closing that interval would cost a HEAD for each ancestor of each new key.

## Permissions that no gateway has read

A PUT over a private object that was only listed, or not even that, got the directory's permissions. Reading each listed object would cost a HEAD per key
at import. Instead the entry notes that it has older versions, and its first `stat` reads them, newest first. A key with one version costs nothing: the version listing
shows that, and a first lookup gets it from the request that used to ask only for a directory of that name. The first lookup of a directory costs one more listing.

A PUT during those reads voided their result, and the lookup then served the placeholder `0644`. It now repeats its check. That alone would starve the first `stat`
of a key that is written faster than its versions can be read, so the result stays valid across imports that state no permission.

The search first stopped after 32 versions, which widened an older private mode. Failing closed there would lock users out of every key with 34 plain versions,
and without a limit the first `stat` of a long history would always time out. It now reads up to 4,096 versions, in batches that double up to 32, and then fails closed.

## Object metadata

A rule for temporary files covered one way to replace a file. Now a name that loses its file remembers that file's version, among the
forwarding records, and the next file at the name takes it. That costs one record per unlink or rename of an exported file, and no commit.
Those records last minutes. After that, the record of the vacant name supplies its last object write.

Merging the metadata of a moved file and of its new name can exceed 10 tags or 2 KB. So the name wins, unless only the file has any.
Finding that out costs a second HEAD when an already exported file is renamed over a plain one.

The test found another loss: a server-side copy keeps its source's tags, so a temporary file that had been exported before its rename
dropped the name's. Such a copy now replaces the tags.

## Times

`LastModified` has whole seconds, and clients copy `file-mtime` with the other metadata. An import that replaces a file therefore uses
its own time, and at least the previous one plus 1 ns. Advancing by whole seconds would also satisfy rsync within one second, but a key
written ten times a second would drift into the future without bound.

A directory's time was sent at most once a second, and the last change of a burst never.

| Option | Messages for 100 entries within one delivery interval |
|---|---|
| Once a second (before) | 1, with the wrong time |
| One per change | 100 |
| One in transit, then the newest (chosen) | At most 3, and 2 confirmations; an isolated change still costs 1 |

Hosts kept the old time for as long as other lookups renewed their lease. Dropping the directory from their caches would add a round
trip to each path through a changing directory, so the renewal carries the new time instead.

## Directories that lose their last key

| Option | Problem |
|---|---|
| Hosts pin the directories in use | FUSE does not report a working directory |
| The gateway hides the directory and reuses its inode | State grows with every prefix that ever existed, and a create in it needs two shards |
| The mount binds its kernel node to the next directory at the path (chosen) | The inode number changes, and `getcwd` fails between a lookup of the absent path and the next successful one |
