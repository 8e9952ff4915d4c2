# Reports that nobody has traced (open)

None has a test yet.

| Found by | Report | What was tried |
|---|---|---|
| The differential test with `--emulate-ring-defect`, seed 75 | The unlock of a record failed with `EIO` where the model expects success, beside an unsaved write through another descriptor. It showed in 2 of 2 runs, and not without that flag. | Nothing. No earlier release was compared. |
