# The benchmark's checker had two exemptions

Found by a review of the checkers (a model).

| Exemption | What could pass | Now |
|---|---|---|
| One failed operation switched off the counts of all directories | A removed file that returned, a lost conflict copy, a file lost by a failed rename | A failed action excuses only the names that it used. After a failed rename, exactly one name must have the content. A document whose only write has failed is compared too. |
| With several generators, the PUTs and replacements of another generator had no order | An older version, in a read or in the final state | After the load, each generator gets all accesses to its share of the documents, and checks each read and the final version. |

The clocks of the generators need not agree. An exchange through the bucket bounds their offset, and each read tightens
that bound, because it ends after the start of the write that it returns. A drift of 200 ppm is allowed, which is 120 ms
in each direction after 10 minutes. Accesses of two generators that are closer than that have no order. Each generator
logs the figure as `clock_uncertainty`. The checks within one generator are exact, as before.

**Rejected.** The bucket's history as the order: it omits saves that share an export, and would let the product judge
itself.

**Cost.** With several generators, about 60 bytes for each read and overwrite, and two more exchanges. None with one.

**Tests.** `TestFailedActionExcusesOnlyItsOwnNames` and `TestOlderVersionOfAnotherGeneratorIsAViolation` plant the
violations.
