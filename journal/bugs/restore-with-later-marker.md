# A restore took the permissions of a file from a later marker

- **Case:** procedures/14. **Found by** the independent test of the operator's procedures.
- **Symptom:** a file that had inherited `0600` came back as `0644`, after a `chmod 755` of its implicit directory.
- **Cause:** for a directory without a marker at the file's creation, `restore` used the marker of the requested time, and never reached the private ancestor.
- **Fix:** it computes both results. If an ancestor had its own permissions at the creation and the later ones would expose the file, the earlier owner and the mode bits of both count.
- **Cost:** one more HEAD per restored key that inherits. A key that was first used after the `chmod` comes back narrower than it was.
- **Test:** `TestRestoreIgnoresAWiderMarkerThatFollowedTheFile`.
