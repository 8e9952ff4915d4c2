# Open: inherited permissions that no gateway has recorded

Independent testers (models) found these. Each gives a file wider permissions than it had. No fix was built for any of
them, so the options below are untested.

| When | Option | What it would cost |
|---|---|---|
| A program widens a directory, and a new cluster is the first to read an older object in it | Derive the directory's former permissions from the versions of its marker | A listing and HEADs for each directory with a marker, at the first `stat` of its objects |
| An object client widens a marker or deletes it, and the whole cluster is lost before the records or the marker are written | The same, and for a deleted marker the rule of `restore` | The same, also for directories without a marker |
| A private version is permanently deleted before any gateway has read it | Give its successor `0600` if an event names a version that is gone | Clients that keep only their latest version would get private files whenever they write faster than the feed. A late event needs a second change |
| The whole cluster is lost during a move out of a private directory that has been widened since, and is the root or has over 1,000 keys that were never imported | Write the directory record whenever the search for leaving keys is cut short | Nothing tells when to remove that record, and the root has none |

`test/permissions/known_bugs_test.go` shows the first three, for the second only the widening. The fourth has no test.
