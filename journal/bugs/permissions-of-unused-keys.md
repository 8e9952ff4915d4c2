# An unused key lost the permissions of the version that it had replaced

A key that is imported from its event reads its older versions at its first use, or at the periodic check.

| Case | Result |
|---|---|
| The event of the private version arrives after the import, and that version expires before the first use | Fixed: such an event verifies the entry. It costs those keys the requests of an ordinary import |
| `recover` while a wider `chmod` of the directory is not exported | Fixed: it stored the inherited permissions in a record, which hid those of the older version (`0:0 0640` for `1001:1001 0600`). It now reads them first. The test failed before |
| The event is lost or its directory is unused, and the version is deleted before any gateway has listed it | Impossible. The bucket and the feed then equal those of a single plain PUT. A listing for each PUT only shortens that interval |
