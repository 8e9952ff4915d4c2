# Private files and directories that became public

From the independent tests of the guards and of the operator's tools. The tests are in `test/permissions/private_directories_test.go`.

| Case | Symptom | Cause | Fix | Cost |
|---|---|---|---|---|
| guards/09 | A PUT under the old prefix of a move made a `0600` file `0644` | The replaced file had left with its directory | The first `stat` reads the earlier versions | A version listing and a HEAD for such a key |
| guards/08 | A marker without attributes opened a `0700` directory | Only files searched their earlier versions | Markers do too | A version listing for such a marker |
| guards/20 | An emptied mount root came back as `root 0755` | The request that restores it had no permissions | It has the last known ones | |
| tools/01 | A conflict copy was readable in the successor of a private directory | Only a copy in the root was restricted | Every copy outside the original directory has mode `0600` | The group cannot read it |
| tools/15 | A mount stayed empty after `rmdir` and `mkdir` of its root | Only a pruned root was resolved again | Any removed root is | A create restores a removed root |

The correction for a late marker stopped after 4,096 entries of a directory. It now visits all of them, in one command (K26, `TestLateMarkerCorrectsTheLastKeyOfALargeDirectory`).

Open: after 4,096 versions without permissions that no gateway has read, a file still gets `root` and mode `0000` (see attributes.md).
