# The conflict copy of a removed file ignored another host's chmod

- **Case:** hosts/16, a remainder of [guards/02](conflict-copy-mode.md). **Found by** the independent test of restricted hosts.
- **Symptom:** one host wrote to an open `0644` file, another ran `chmod 600`, and the file was unlinked or its object deleted. The copy was `0644`.
- **Cause:** the copy took the permissions that the handle saw at its open, and only a file that still existed restricted them.
- **Fix:** a file that leaves its name leaves its permissions among the forwarding records. Once those have expired, after 100 to 200 s, the copy is for its owner alone.
  A copy that keeps an older group than the file's gives that group only the rights of other users.
- **Rejected:** following the attributes on the writer's host. It learns of a change only if a program asks for them.
- **Cost:** one more short-lived record for each unlink, rename and delete of a file. A save that follows the removal by minutes needs a `chmod` before others can read its copy.
- **Test:** `TestConflictCopyHasThePermissionsThatAnotherHostHasSet`.
