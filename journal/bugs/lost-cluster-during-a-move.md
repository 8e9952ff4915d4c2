# A cluster that is lost during a move leaves private objects without their marker

**Open.** A move copies and deletes the marker of a directory independently of its files. With the copy of one file held, `mv old new` of a `0700` directory deleted `old/` first.
After the loss of every gateway, a new cluster showed `old` as `0755` and `old/doc` as `0644`. It concerns objects without permissions of their own, for as long as the move runs,
and not only the move of a directory that has inherited its permissions, as the README said. `TestKnownBugClusterThatIsLostDuringAMoveOpensTheUnmovedObjects` shows it. No fix was built.

| Option | Problem |
|---|---|
| The delete of a marker waits while keys remain below it | A listing for each attempt. Waiting markers count against the 16,000 keys by which the walk may lead, so a tree of many directories could stop |
| The move counts the unfinished keys of each directory, copies its marker first and deletes it last | The right rule. The keys of a subtree are on all shards, so each directory needs a message to its parent |
| A new cluster reads the deleted marker | Covers only the old prefix, and would give a directory that was removed and written again its former owner |
| A permission record for each old key | One more PUT for each moved object |

**Impossible:** the other half of that README row. If an object client widens a marker and the cluster is lost before it has written the records, no gateway could have delayed that PUT.
The bucket still has the older marker, but so does one whose objects no host had used, and there they inherit the new permissions ([why](owner-depends-on-listing.md)).
