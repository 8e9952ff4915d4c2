# Reports that nobody has traced (open)

None has a test yet.

| Found by | Report | What was tried |
|---|---|---|
