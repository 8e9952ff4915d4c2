# Reports that nobody has traced (open)

None has a test yet.

| Found by | Report | What was tried |
|---|---|---|
| An independent tester (a model) | `recover` from an outdated survivor exited with 0 and changed permissions in 10 of 40 random trees, also on 0d16a283. One directory went from `6:6 0700` to `0:0 0755` after a client had deleted its marker. | Nothing. The other nine were not examined. |
| The permission model, seed 9080, in 2 of 4 runs | `restore` silently gave an upload its directory's next permissions. | Nothing. The guess is that both have the same second. |
| The random test of NFS hosts, with kills during its programs | Three calls in about 25 seeds failed with `EIO` or `ESTALE`. | Nothing. |
