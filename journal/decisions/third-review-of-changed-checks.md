# Review of the checks that changed after f656427

**Found by** a third independent review, whose author wrote none of the changes. The [second review](second-review-of-changed-checks.md) covers the checker's rule for unlinked PUTs.

## The engine's oracle

Three of the [new exemptions](../bugs/engine-oracle-gaps.md) were wider than their reasons. The nine seeds that led to them, and all tests of the package, pass with the narrower ones, so they hid no bug there.

| Exemption | Judgement |
|---|---|
| A multipart upload ends an export's claim | **Tightened.** It ended the claim of every version with that ETag, at any key, so it could excuse the loss of a copied or renamed file. It now ends only that of the version directly below the upload |
| A client writes an export's bytes again | **Tightened.** While the key had any intent, every earlier export with that ETag counted as replaced, also one that should long have been a conflict copy. Now only the base and the versions above it do |
| A repeated `chmod` | **Tightened.** It let the replaced bytes survive under any name, so it accepted the return of a removed file. It now permits only a conflict copy |
| A write above a late delete marker | Exact. The hidden version is judged as if the marker were absent, so an export keeps its race window |
| A repair has no race window | Exact. Without a rename or a link, only a repair makes a client's bytes current again, and no file program has written them |
| An upload below a throttled delete | It permits an extra body and never a loss. The gateway cannot tell that case from a race, so it must keep both |

## The differential model

The model omits nine more kinds of call. `TestUnrestrictedProgramsKeepTheInvariants` still runs them. The counts are those of its 300 programs that have such a call.

| Omitted | Programs | Judgement |
|---|---|---|
| A close that saves two handles of one file | 16 | Sound. No rule orders the two saves, and the invariants require that the cells of both survive |
| A removal after a read that may have shown a hidden write | 15 | **A gap.** The invariants ignore removed files, so no random program checks whether that write survives. Only the variants of `TestHiddenWriteThatIsSavedBeforeTheRemovalIsKept` do |
| A mapped store of equal bytes | 0 | Sound. It changes no byte |
| Six kinds of overwrite of unread content | 0 | Too rare to reduce the coverage of these seeds. The invariants would report a lost cell, but not a mix |

The gap stays open: whether such a write must survive depends on what the reader has seen, which needs the model.

A later change (94e05f8), which these counts precede, omitted each removal after any rewrite of the file. **Tightened:** that included the save of the hidden rewrite itself,
so the model rejected the plain case of `O_TRUNC`, a write, another process's open, a save and an unlink. Only another process's rewrite counts now, and that case is a regression program.

## Other changes

| Check | Judgement |
|---|---|
| `TestPrefixWithAListedCurrentKeyNeedsNoVersionListing` | As strict. The mock's HEAD gained three headers that a store sends, and the assertions are unchanged. A HEAD without them now causes a listing on purpose, which another test covers |
| `TestImportedSubtreeNeedsNoListing` | Weaker only in a request count: one history scan for each truncated page of a move. The bound of a listing is unchanged |
| "swap of directories" | It is back to its form in f656427 |
| `TestCheckOfALostEventSurvivesTheCrashOfItsGateway` | Stricter than the test that it replaces, which could not fail. It allows 60 s for the check and 60 s for the import, so it does not prove the bound of P3 |
| The two tests of `drain` with archived objects | Changed behaviour: a record now stores those permissions. One test still requires the report if that write is denied |
| `TestKnownBugPrefixHostSavesOnlyItsWritesToARefusedVersion` | Its former sequence is a regular test that requires the whole content. Its later one has since become one too |
