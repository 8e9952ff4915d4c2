# Reports that nobody has traced (open)

None has a test yet.

| Found by | Report | What was tried |
|---|---|---|
| The random test of NFS hosts, with kills during its programs | Three calls in about 25 seeds failed with `EIO` or `ESTALE`. | Nothing. |
