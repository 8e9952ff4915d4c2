# Hosts with `--prefix` or `--root-squash`

From the independent test of the guards.

**guards/03.** A host lost its edit of a file that was moved into its prefix and then replaced. Its handle still referred to the old key, which the gateway
permitted only while the current revision did. The entry now keeps a hash of that version, at 9 bytes per moved file.
[A later fix](../bugs/moved-file-removed.md) covers a second move and a delete. Test: `TestPrefixHostKeepsItsEditOfAFileThatWasMovedIn`.

**guards/15.** SeaweedFS resolves `west/..\east\secret` to `east/secret`. The probe now detects such a store, and the gateway sends it no request for a key
with a backslash or a `.` or `..` component. A file with such a name is a stuck key there. Test: `TestBackslashReachesNoOtherKeyOnAStoreThatResolvesIt`.

**guards/05.** The mount squashed only uid 0, and the kernel lets any process with `CAP_DAC_OVERRIDE` pass. The mount now checks such callers too, which costs
reads of `/proc` on squashed hosts. Test: `TestSquashedHostIgnoresCapabilities`.
The gateway has [its own checks](root-squash-on-the-gateway.md).
