# After `chown` of a directory, the owner of its objects depends on whether a host had read them

**Open.** An object without attributes inherits at its first import, which in an existing bucket is its first use. A `chown` or `chmod` of its directory
therefore reaches the objects that no host has read, and not the others. Nothing below was built.

| One rule | Problem |
|---|---|
| Inherited permissions follow the directory | Cheap, and equal in a new cluster. But `chmod 777` of a private directory would open its imported files, which the permission records exist to prevent |
| Only the owner and group follow | The new owner gets each `0600` file, and the mode still depends on the listing |
| The call first imports the subtree, as a rename does | One HEAD for each object, and cluster state for each. A `chown` near the root of a large bucket would never return |
| The marker keeps its former permissions with their times, and an object inherits those of its own time | The right rule by the contract, and constant work for each call. An implicit directory needs the time of its oldest key, and `restore` the same history. A `chown` could no longer give an existing prefix to a user without copying every object |

The last one is the candidate. Its consequence for existing buckets needs a decision first.
