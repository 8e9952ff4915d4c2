# A recovery could not remove a gateway that the survivor never knew

- **Found by** an independent tester (a model). c57fb860 has it too.
- **Symptom:** gateway 4 joined while gateway 1 was down, and 2, 3 and 4 were lost. `recover --lost 2,3,4` refused the id 4. After `--lost 2,3` its certificate stayed valid, the next gateway got the id 4 too, and the boot of the lost one took over that member's address: 3 of 3 saves failed.
- **Cause:** the survivor's topology was taken for the complete list of gateways.
- **Fix:** an unknown id of this site, up to 100 above the last known one, becomes a removed member. That refuses its certificate, stops it through the bucket, and makes later ids higher.
- **Cost:** a mistyped id in that range is accepted, and later gateways get ids above it.
- **Open:** an unknown gateway that `--lost` does not name. Only the lost replicas knew of it. A gap in the ids would prevent the reuse, but leave its certificate valid. Refusing it needs the highest id in the bucket, written before each join is answered; that was not built.
- **Tests:** `TestRecoveryRemovesALostGatewayThatTheSurvivorNeverKnew`, `TestKnownBugRecoveryTrustsAnUnknownGatewayThatIsNotNamed`.
