# Random `SlowDown` held exports at 6 a second, and one host blocked the saves of all

Both were known issues.

| Cause | Fix |
|---|---|
| Each interval with over 5% refusals lowered the rate, even if no rate prevents them | After three decreases, each at a lower rate than the last, their share counts as noise, up to 50%. Only refusals beyond it lower the rate |
| Saves waited for a full backlog in one queue, behind all those of the host that had filled it | Hosts take turns. One that has not waited for 30 s may use a reserve, of the least capacity per 30 s |

In a simulation with 6, 10 and 30% of random refusals, 20 seeds each, a gateway keeps over half of what the store accepts.

**Failed.** To require three congested intervals in sequence: at 6% some seeds stayed at 7 exports a second. To admit a new host
up to twice the capacity: a fast writer exceeds that by itself, before its first export is queued.

**Cost.** Object clients that use a prefix's whole allowance now look like noise, so the gateway competes with them.

**Tests.** `TestRefusalsThatALowerRateDoesNotPreventDoNotLowerIt`, `TestHostWithManyWaitingSavesDelaysAnotherByOneTurn`,
`TestBacklogOfLargeFilesSlowsOnlyTheirWriters`.
