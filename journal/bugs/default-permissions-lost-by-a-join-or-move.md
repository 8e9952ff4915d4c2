# A join or a move to a second site dropped the default permissions

- **Found by** an independent tester (a model). c57fb860 has it too.
- **Symptom:** a cluster had `default-uid 5` and `default-file-mode 600`. After the documented move, 20 of 20 uploads were `0:0 0644`, and the root `0755`. After two gateways had joined, 15 of 20 new uploads were.
- **Cause:** the `default-*` settings were only in each gateway's configuration file.
- **Fix:** `join` copies those that differ from the built-in values. The claim in the ownership record has them too, and `ownership transfer` is refused, with the expected values, unless the gateway has the same. `--accept-permission-loss` overrides that.
- **Rejected, not built:** taking the values from the record. The configuration file would then not say what is in effect, and the engine reads them without a lock.
- **Cost:** one write of the record when a gateway starts with changed settings. A return to the built-in values is not recorded, so a later transfer then needs the flag.
- **Limits:** only the gateway that serves the transfer is compared. Nothing compares running gateways, so those that joined earlier need the settings by hand. A cluster that acts in version 4 records nothing. A gateway records changed settings after its probe of the bucket, so one that is killed in its first second can have served without that; the first version of the test did so.
- **Tests:** `TestJoiningGatewayCopiesTheDefaultPermissions`, `TestTransferRequiresTheDefaultPermissionsOfTheFormerOwner`.
