# A PUT during the rename of an imported file was dropped

Case: sync/22. Found by the independent test of synchronization.

**Symptom.** A PUT of `doc` landed while `rename(incoming, doc)` waited for a paused mount. It was replaced without a conflict copy.

**Cause.** Imported content has no time at which its writer began, and the rule then took every object for older.

**Fix.** The object becomes a conflict copy unless it preceded the call: it was imported before the source or over a minute ago, the process has read it,
or the host looked it up more than 1 s before the rename request.

**Failed attempt.** With only the order of the two imports, the engine's oracle found a needless copy for every sequential rename over a newer object.

**Remaining.** A mount that stays paused for over a minute after the PUT, or twice within one call.

**Cost.** A rename of one imported file over a newer one can leave a needless copy for a minute after the PUT. Their number was not measured.

**Tests.** `TestPutDuringRenameOfImportedFileIsKept`, `TestRenameOfImportedFileReplacesEarlierPut`, and the engine's oracle.
