# Tests and checkers that were changed or replaced

A fault test may be replaced only by one as strict. This is a review of every modification and deletion in `tests`, `simulator` and `tools/promises` since release 0.1.0
(86cb869), including later changes to tests that are new. The verdicts are model-labelled, by a model that wrote none of the reviewed changes. Where a change
looked like a relaxation, the earlier form was run against the new code. Added tests and assertions, and changes that only follow a renamed interface, are not listed.

## Weakened

| Test | Change | Verdict |
|---|---|---|
| `LargeInput.PhasesThatAreShorterThanADownloadDoNotPreventAJoin` | An empty fault of 5 s suspends the liveness deadlines. The join itself must now take at most 1 s. | **Weakened, mostly restored.** The fault is gone, so every deadline runs. Replicas get 4 s to stop moving, where release 0.1.0 met 2 s: the root shard now holds the inputs, so the link carries four of 8 MB at 10 MB/s, and the promotion comes after 3.6 s. The joiner now removes itself as a straggler, which is the rule for two nodes behind such a link, so the scenario requires no fencing only until then. |
| Liveness checker, waits for the disk | No deadline ran during a restore, a final snapshot, or a snapshot of many leavers, and each began again afterwards. | **Weakened, restored.** The deadline of an admission always runs. The others wait only while a disk is busy or a restore lacks memory, so a restore that hangs fails after 5 s (`RestoreThatHangsIsCaught`). |
| Liveness checker, placement | With one member of limited memory, every view restarted the deadline, so endless moves passed. | **Weakened, restored.** Only a view that changes a shard's size restarts it. Without any exemption, 4 of 1,500 seeds fail (simulated). |
| `LargeResults`, seeds 12, 69 and 256 | None, but the generator and the protocol changed what a seed does. | **Weakened, restored.** Seeds 69 and 256 no longer held a commit back for a learner, which was their purpose. Consecutive seeds now run until one does; 8 of 24 do. |
| `TaskRules.R7RetransmittedTransferTo...` | Duplicates were counted from before the leave, so one that the old primary ignored would pass. | **Weakened, restored.** They count from the change of the primary. |
| `transport_test` | The fixture set `sentinel_count` to 0, unlike every node. | **Weakened, restored.** Only the two tests that need a peer without sentinels set it. |
| `test_node_with_another_or_no_copy_is_refused` | The words `--table` and `differs` could occur anywhere in the output. | **Weakened, restored.** The output must have one of the two sentences that name the file. |
| Five transport tests with messages of 5 to 64 MB | The fixture sent every large read and write to a bulk thread, which a node does only above 200 MB/s. | **Weakened, restored.** `LargeDelivery` and `FullWindow` run with and without bulk threads. |
| `SupersededRun`, in random seeds and `SolutionRules.R26...` | None, but every node now writes. The scenarios alone changed to a fixed 200 ms. | **Weakened, restored.** The run stopped at its first fenced operation, often before another node's late write arrived: a takeover that ignores intents went unnoticed in 11 of 24 seeds (simulated). Open writes now finish, all 24 catch it, and the scenarios use `SupersededRun` again. |
| `KeyRules.R42ATaskWhoseRecordsAreLostIsRepeated` | Replaced by two scenarios in which the shard keeps the records | **Weakened, restored.** Above 1 MiB a checkpoint still waits, and no R42 scenario failed without that wait. `R42ATaskWhoseRecordsAreTooLargeToKeepIsRepeated` has the old assertions, and fails without it. |
| `SolutionRules.DeposedWriter...` | Pauses every writer in turn, but took no periodic snapshots any more. | **Weakened, restored.** It takes one every 500 ms again. |
| Liveness checker, placement after a deletion or a change of a pool | A deleted shard, the creation of the key pool, and a new size or request rate of a pool shard restart the deadline of 2 s, also with unlimited memory. | **Looser, kept.** Placement now depends on these. Without the exemption for pools, 3 of 2,000 seeds fail; without that for deletions, none of them does, but seed 2943 did (simulated). A move alone still restarts nothing: a size is reported only after a large change, and a move resets the shard's rate meter. |

## Obsolete with their mechanism

| Test | Change | Verdict |
|---|---|---|
| `Balancer.VictimWhoseTaskShardIsReplacedServesItsWaitingThief`; two `Planner` tests of blocked spare shards | Deleted | A member keeps one shard for life. `SilentJoin` and `Retirement.JoinIsOneViewAlsoWhileShardsRetire` test promise 5. |
| `TaskRules.JoinerGetsWorkWhileAReplicaOf...IsSilent` | Asserts a new shard, not a blocked one | The same reason. The limit of 2 s is unchanged. |
| Two `MembershipRules.LargeDelta...` tests | Deleted | No view holds a large value. See `ViewDelta.NeverHoldsALargeRoundOrResult` and the `LargeOutput.R23...` scenarios. |
| `LargeInput.MemberReceivesTheInputOfAPhaseOnce`, `LostInputOfAPhaseIsSentAgainAtOnce` | Deleted | `LargeOutput.EachMemberReceivesARoundOnceAndNoViewHoldsIt` and `LostPieceIsSentAgainAtOnce` have the same 500 ms. The first does not count the log entries of the root shard's replicas. |
| `LargeInput.JoinerDownloadsTheInputOfARunningSnapshot`, `SavedSnapshotAddsNoInputToTheAcceptance` | No assertion on the input in the view | The first now resumes from the snapshot. The limits on bytes are unchanged. |
| `RecoveryRules.R14PrimaryChangeBeforeSyncAbortsSnapshot` | Expects the snapshot to be saved | Stricter (R19). The checker still verifies its contents. |
| `SilentReplica.IsReplacedDuringATakeover...` | The takeover follows a leave, not a join | A join is no takeover any more. The scenario does not reach the guard; `NewPrimary.R6LateSyncReplyOfADemotedBackupDoesNotReplaceItsCopy` does. |
| `SilentReplica`, a broken link to the coordinator | Waits for a probe, not a view; at most 4 views, not 9 | One voter's suspicion no longer makes a node silent. The upper bound is stricter. |
| `TaskRules.R8LeaveAndCrashDoNotWaitForLongTasks`; the checker's deadline for a leaver | The exit may take 5 s, not 200 ms; the deadline grows by the longest task, up to half the notice | A leaver now finishes its running tasks, by design. The handover of everything else keeps the 200 ms in that scenario, but random seeds bound only the exit. |
| `GlobalRefs.RecordKeeps...IgnoresNan`; `Results.PrintAsValidJson` | NaN is refused; moved to `json_test.cpp` and `numbers_test.cpp` | The old expectations were the faults. |
| `LatestRunIsFoundByNumber`, `DamagedFilesCountAsAbsent...`, `FallsBackFromADamagedSnapshot...`, `test_start_from_the_root_tasks_is_distinguishable` | Stray runs are ignored, and damage stops the job | Stricter (R25). A shard of another snapshot is now found by its loader, which the test asserts. |
| `TaskMachine.ShardHasSolutionsUntilTheRootHasWrittenThem`; the solution counters in `RestoresEveryKind...` | The root shard holds no lines any more | `R33ShardKeepsSolutions...` also requires a receipt of the current run. The upgrade still keeps all 4 bytes. |
| `Tls.UnrelatedErrorOfTheThreadDoesNotFailAPartialRecord` | Tests a handshake | Only the handshake reads OpenSSL's error queue. `RecordsMayArriveInPiecesOfAnySize` tests partial records. |
| `SpeculationRules.R39RollbackDiscardsTheProvisionalBound` | The bound precedes the steal | A bound from a speculative chunk no longer spreads, which `R38ProvisionalBoundSpreadsOnlyAfterTheDelivery` asserts. The limits of 50 ms and 3 s are unchanged. |

## As strict

| Test | Change | Verdict |
|---|---|---|
| `test_lost_partial_file_fails_the_job` | Deletes `*.part-*`, not any file | As strict. Hidden files are named `.FILE.run-*`, so only the partial file matches. |
| `test_set_up_code_takes_effect_once_when_its_node_crashes` | The test sends SIGKILL | As strict: three kills at the same point. A process that kills itself now counts as a crash of user code. |
| Two tests that kill a node by SIGHUP | SIGUSR2 | As strict, since SIGHUP now suspends. No test checks that SIGHUP leaves no child process. |
| `wait_for_removal` in `test_slow_nodes.py` | Polls `status` | A slow node may be missing from the list for a moment. An added assertion requires that it stays away for 5 s. |
| Shard, membership and object checkers | Deleted shards, results in transit, large results by hash, restores | As strict. Payloads for a deleted shard count as lost, and the task count is checked too. |
| Fault budget, `redundancy`, `false eviction`, `client liveness` | Exempt stragglers, members of limited memory, and the time of a load | As strict for every state that release 0.1.0 had. A crash within 1 s of a load may lose the run, but not its snapshot. |
| Liveness checker, deletion of a shard | A running snapshot does not count | As strict as R17 allows. |
| Random simulation | More faults; one seed in 12 has later phases of one task | The limits and the seed count are unchanged. The seeds with a solution file are exactly those with large outputs, so neither occurs alone. |
| `Mutations`, `CheckerDetectsABoundWithoutWitness` | The forged state has the new fields | As strict: each still expects its own check. |
| `LargeInput`, repeated pieces | 110% for 150%; 102% on a slower link | Stricter. |
| `Planner.RandomChurn...` | One shard for each member, not for each of the peak | Stricter. |
| `ObjectStore.HashesAreStable` | Two ids moved to `type_id_test.cpp` | As strict: the same numbers. |
| Checksums in test searches; `object_history.hpp` | `WrappingSum`; `read_uncommitted` and raw updates | As strict: the same values and histories. |
| Tests that damage a snapshot; the fuzz properties | File names and types of format 2 | As strict. |
| `skeletons_test.cpp` | Typed tests, for children and for moves | As strict: each keeps its assertions and its earlier space. |
| `search_driver.hpp` | Splits every bag, also one of a single task, and drops an empty share | Stricter. The earlier form did not assert that a share has tasks, and `StateWithOnlyLeavesCanBeSplitAfterEveryTask` does. |
| `TableEntriesStayUntilTheTableIsDestroyed` | A round ends between `destroy` and the next read | As strict. Only set-up code may destroy, so no task of the same round can follow. `test_caches.py` checks remembered entries across real rounds. |
| `Tls.ModifiedRecordIsRejected`, `RecordIsEncrypted...`; `MessagesOfOneTurnShareARecord` | The new record format | Stricter: every byte is modified, and a reflection is refused. The size on the wire is still exact. |
| `solution_file_test.cpp` | Opens and writes separately; the saved file has a range without a receipt | Stricter. The schedules of overlapping writers keep their counts. |
| `chunk_ledger_test.cpp`, `conservation_test.cpp` | Now `chunk_pool_test.cpp`; a withdrawal returns the chunks | As strict. The bytes of a withdrawn chunk must also equal the committed ones. |
| `SlowNode.NodeWhoseSaturatedLink...` lets pings pass; `ObjectRules` accepts the reader as a learner; `Retirement.ResultMoveStartsAgain...` waits for the new primary | Only the set-up differs | As strict: the assertions and limits are unchanged. The earlier forms of the first two pass as well. |
| `SlowNode.LargeAnswerToARepeatedRequest...` | Counts only answers equal to the first | As strict. The case with a loss shows that a repeated answer has the same bytes. |
| Checker `false straggler` | Checks a verdict of saturation when it is made, not when it is announced | As strict: each verdict is checked once. Only the scenario that sets `copy_time` is exempt. |
| Checker `conservation` | Adds the tasks of stored keys; the child of a split may be ahead of a sender that has not forked | As strict for every shard that is no such child. |
| Random simulation, keys and executors | One seed in five spawns half of its tasks by key; jobs are delayed; pools split | The limits and the seed count are unchanged. Keyed tasks use no objects and emit no solutions. |
| `test_quiet_nodes_replace_a_stray_result_file`, `test_joiner_behind_a_slow_link_leaves`, the promise check, `test_archives_define_no_symbol...` | More cases and assertions | Stricter. |
| `SlowNode.DelayedJoinRequestDoesNotEndTheBackoff` | The repeated request is changed into one that starts a join | As strict: the assertions are unchanged. |

## Third review

Another model, which wrote none of these changes, judged them at 619a17d by reading.

| Test | Change | Verdict |
|---|---|---|
| `SimultaneousDialsSettleOnOneConnection` | It has no sentinels. Under TSan and load it had failed in 32 of 48 runs, because a round outlasted the 250 ms after which they open. The first guess, the close path of the bulk threads, was wrong. | As strict: it expects ordered delivery and exactly one connection. |
| `test_pause_for_key_partitions_is_not_reported_as_repeated_work` | It compared the unaccounted time with the short time in tasks, and failed at 25.1% against 25%. It requires that the accounts cover 90% of the granted time, and repeated work below 10%. | Stricter. With the fault, the accounts covered 15%. |
| Checker `false straggler` | It accepts that the other node of two leaves if the voter has a slow link (seed 2284), and does not check a verdict again at the removal. | **Looser**, as the guarantees allow. |
| `SpeculationRules` | The fixture waits until its victim has enough tasks. A thief must begin to work within 5 ms, instead of still work after 5 ms. | As strict for R38. **Weakened, restored** for R39, whose victim now crashes as soon as the second thief works. |
| Four tests of `test_client_journals.py`, and `test_leavers_on_slow_links_lose_no_update` | They require the blocked start, run `lifeline restart`, and then require every update. | As strict for the updates. **Weakened** for liveness, which is a known issue. |
| Four tests of damaged or outdated journals | None, but every marker now blocks the start, which was all that they asserted. | **Vacuous, restored.** They go on with `lifeline restart`. |
| `R88UpdatesOfBothHalvesOfASplitShardCountOnce` | It splits by joins instead of by 12 MB of client writes, since a journal holds 512 KiB. | As strict for a split. **Weakened** in volume, which is a known issue. |
| `R90LeaversThatCannotCopyTheirShardKeepItsUpdates` | It accepts a `lifeline restart`. | As strict together with the scenario of R89 for leavers that exit. |
| `ReportsAWriteThatARepeatedTaskWouldReplace`, `test_copy_of_the_directory_replays_its_journals` | They assert the conflict, and the blocked start. | As strict. |
| `UploadingClient.WaitsForAPrimaryThatAnswers` | The fixture answered the renewal of a session with routes, which hid a request for routes on the data lane. | **Weakened, restored** as the reviewing model proposed. |
| `test_wait_and_watch_outlive_their_seed` | Its job of 6 s could end before the second leave, and now ends when the test releases it. | As strict, by a further model: every assertion remains. |
| The four tests of damaged or outdated journals, as restored | See above. | Stricter assertions, by a further model. **Weaker** in two ways: the blocked start may take 90 s instead of 60 s, and no leave overlaps the load of the older snapshot. |

## Fourth review

Another model, which wrote none of the changes since e21c171, judged them by reading. Verdicts marked * are those of earlier models, and it agrees with them.
It wrote the restorations, and saw each new test fail with the earlier checker or with a defect in the product. No further model has judged those.

| Test | Change | Verdict |
|---|---|---|
| `R92LeaversWaitForFrozenHolders...` | The returning holders finish the run (R123), so no final snapshot was checked. | **Weakened\*, restored.** In `R92FrozenHoldersThatReturnWithANotice...` they leave too. It has the old assertions, and resumes from the snapshot. |
| Checker `client liveness` | Every disk operation during a final snapshot restarted the deadline, so endless repetitions passed. | **Weakened\*, mostly restored.** Only two final snapshots that begin during one wait count (`EndlessRepetitionOfTheFinalSnapshotIsCaught`). Their duration has no bound, by R20. |
| Checker `false straggler` | An admission during a backoff excused the process's next verdict, at any later time. | **Weakened\*, restored.** It excuses only a verdict of the same instant, after a checked one. Two `Mutations` test that. No seed was affected, since a node repeats its verdict at once. |
| `R88JournalThatHasOverflowedIsIncomplete` | Replaced by `R136LargeUpdateIsRestored` | **Weakened\*, restored.** A journal still overflows beside a `--seed` member. Two `R88...BesideASeedMember...` scenarios test a size on each side of the limit. |
| `ReportsAnEntryThatRepeatedSetUpCodeMayDestroy` | It no longer asserts that an unrelated table causes no report. | **Weaker\*, partly restored.** Journals no longer record what set-up code destroys, so every entry of a later round is reported. `ReportsNoEntryIfTheSnapshotFollowsAllSetUpCode` is the remaining negative case. |
| `ReportsAWriteThatARepeatedTask...`, `ReportsAnUpdateAfterATask...` | The client's update is in a later round than the task. | **Weaker.\*** Within one round the overwrite is now silent. `test_repeated_task_keeps_the_replayed_write_of_its_own_round` is its expected failure. |
| `ReportsAReadOfAnUnsavedUpdateOfATask`\*, `KeepsTheUpdatesAndItsSizeAmidManyOtherOperations` | They expect no report. | **Weaker:** inverted. Reads are not journaled, so a replay takes back a value that a client has read without a warning. The assertions on values and size remain. |
| `Retirement.JoinIsOneView...` | It allows two views. | **Weaker.\*** A joiner's shard now starts as pending. The limit of 100 ms is unchanged. |
| `test_nodes_with_an_equal_file_or_none...` | It has no node without the file. | **Weaker.\*** Such a node is now refused, which prevents a wrong result. The refusal of an equal node is a known issue. |
| `test_node_that_loads_a_cache_of_the_input_is_admitted` | The founder writes the cache, instead of the test. An outdated cache is a further case. | **Weaker** for a cache that appears from outside, for the same reason. |
| `KeysOfVersion2.KeepTheirFormUnlessItIsAmbiguous` | It selects key types without `std::uint64_t`. | **Weaker.\*** Beside that type, -5 now fails the job. `AreAcceptedBesideATypeThatIsNeverSpawned` is the expected failure. |
| `R57JoinerThatExitsBesideASilentNode...` | A join request to the crashed voter is redirected to the coordinator. | As strict. The scenario always required the admission, which a request to the crashed node cannot cause. Faults, timing and assertions are unchanged. |
| `LinkTestThatEndsWithAnOutageMakesNoStraggler` | The fast results arrive one sample earlier. | As strict. R126 alone would pass the earlier form. This one fails in all three seeds without its own fix. |
| `LateEchoesOfNeighborsThatLackCpuTime...` | Two further cases, with two replies | Stricter. The first two cases remain, and both with ample CPU time require a verdict. |
| `R124EvictionsThatArriveTogetherCountOnce` | The isolation takes 50 s, not 22 s. | As strict: it still needs four evictions, and allows no verdict. |
| `SpeculationRules` | The victim is any node with enough tasks, except the coordinator. | As strict.\* |
| Two `ClientRules.R123...` scenarios | They also check the withdrawal and the view count. | Stricter. The deadline of 2 s still counts from the replacement's start. |
| `RestoresNoValueThatDependsOnATask` | Split by the task's round | As strict for a later round. Within the snapshot's round it requires the exact restored value (R137). |
| `test_replay_over_an_older_snapshot...` | It expects `y` to be restored, not missing. | As strict: it requires the last acknowledged value. |
| Two tests of damaged or missing journals, and two expected failures of lost updates | They also require the warning. | Stricter. |
| `NegativeAndUnsignedKeysOfTwoProcessesDoNotCollide` | It expects `ambiguous_snapshot`, not different keys. | As strict against a wrong result, but the job fails instead of resuming. |
| The other tests that were expected failures | They lost their mark or their skip. | As strict.\* The slow `combine` gets 40 s instead of 60 s, and a floating-point sum must be exact. A killed founder remains an expected failure of `test_wait_ignores_the_failure_of_seed_members...`. |
| The expected failures of `exec`, of a missing file and of an array of `char` | Each has a narrower trigger. | As strict: ordinary tests have the earlier triggers. |
| `ProposalEndsATaskWhoseBoundCannotImprove`; `run_on_all_registers`; `write_during_notice`; `transfer_project` | A new name, batches, a return value, and a shared helper | As strict: the same operations and assertions. |
| `test_caches_fit_into_the_data_limit`, `test_check_maps_the_file...`, `RefuseAnEdgeListWhoseFirstColumn...` | More cases, or an exact text | Stricter. |
| `Program.RunsMakeSearchBeforeItCombinesALargeResult` | Replaced by `EncodesALargeResultDuringMakeSearch...` | As strict for the result. **Weaker** for memory, which `UncombinedResultsHaveABoundedSize` records. |
| The tests of undone fixes: paths of equal input files, placement under `ulimit -d`, a sibling copy, the reopening of a finished job | The first three are expected failures. The last asserts the refusal. | No weaker than at e21c171, which had none of these fixes. |
| `test_crash_after_the_first_reply_of_a_resumed_job...`, `RestoresTheDestructionOfATable` | Added and deleted again | No weaker than at e21c171. Only a simulated scenario tests R135: the cluster test timed out with and without the rule. |

## Fifth review

Another model, which wrote none of them, judged the changes from a805bf1 to 58bb214 by reading. None is weaker.

| Test | Change | Verdict |
|---|---|---|
| `R140HeldClientRequestsDelayNoTask`, `R141PipelinedUpdates...` | Their caller can also act as a task, and the set-up moved to `create_large_records`. | As strict: the same operations, order and limits. |
| `UncombinedResultsHaveABoundedSize`, `AreAcceptedBesideATypeThatIsNeverSpawned` | These expected failures fail once their bug is fixed. | Stricter. The size and the error are unchanged. |
| The tests of `TruncatingProblem` | Its `combine` counts its calls. | As strict: the result is the same. |
| `RepeatedRound.IsCompleteIfItsAddingTasksAreSlow` | The budget's function takes a phase index. | As strict: the same count and assertion. |
| `LargeBlocksAreMappedUnderADataLimit` | It also requires no mapping under 64 GiB. | Stricter. The case of 1 GiB is unchanged. |

## Sixth review

Another model, which wrote none of them, judged the changes from 58bb214 to 62769cb. It wrote the restorations, which no further model has judged.

| Test | Change | Verdict |
|---|---|---|
| Checker `avoidable loss` | It also judges a crash by the survivors' latest view. | **Weaker** by that case, in which no survivor can know the decided view. The excuse ends if any process ends with a later view. A fenced node keeps its last view, and the check follows the end of all processes, so none is missed. |
| The tests of `private_weight` and `partial_array` | None, but R168 applies to a whole executable, and theirs also had `saturating_count`. They no longer covered a `make_search` that follows the admission. | **Weakened, restored.** That search has its own executable. `test_node_without_user_object_code_joins_during_its_make_search` fails if R168 applies to theirs again. No earlier cluster test had a slow `make_search`. |
| `NodesThatStayShorterThanTheWriteTime...` | It waits for each leaver's exit, instead of 1 s. | As strict: the earlier form repeated notices, so its nodes stayed longer than its name says. It now also fails once its bug is fixed. |
| `EncodingAfterMakeSearchWaitsForFewDeferredMerges` | It allows 20 calls of a `combine` of 10 ms, instead of 500 instant ones. | **Weaker** for an instant `combine`, all of whose calls may still precede the encoding. Stricter for the delay, which was the bug, and for the result. Load only lowers the count. |
| The users of `expect_known_issue` | They share that function. | As strict. `RepeatsTheReadOfAFloatingPointField` and `FirstUsageReportsMove...` are stricter, since they fail once their bug is fixed. `BusyWritersStarveNoUpdate` checks `is_done` once, which never reverts. |
| `RefuseRowNumbersUnderUnknownColumnNames`, `test_accumulator_that_depends_on_make_search_is_exact` | They are ordinary tests. | Stricter: the same inputs must now pass. Repeated row numbers are a new expected failure. |
| `R152EvictedLeavers...`, `R155SilentPrimary...`, `R19CaptureOutlives...`, `test_job_with_seed_members_restarts...` | They use shared helpers. | As strict: the same faults, limits and assertions. |

## Seventh review

Another model, which wrote none of them, judged the changes from e184d1a to d1d8096. It ran the cluster tests of the first and third rows, and judged the rest by reading.

| Test | Change | Verdict |
|---|---|---|
| `test_leave_and_crash_while_workers_are_inside_long_tasks` | Four workers per node, instead of three | As strict: the same faults, limit and assertions. The old test was wrong: it required progress from a node whose three workers it could all block. It failed when the final task started on the staying node, and when the crash moved it there. The new one passed with that task on each of the three nodes. By reading, no other cluster test requires progress from a node that the final task can leave without a free worker. |
| `R171NodesThatWaitForACpuStartNoLinkTest` | The CPU waits never end. It allows no link test for 12 s, instead of 4 s, and requires one in the next 7 s. | Stricter for the postponement and its bound. **Weaker** for the end of an overload: no test requires that link tests resume after the waits stop. Restored as `R171LinkTestsResumeAfterTheWaitsForACpu`. |
| The tests of `saturating-search` | Its search has a field, and therefore a fingerprint. | The same assertions. **Weaker** in coverage: they no longer run R168 with a search that has no fingerprint. Restored for the test of exactness, as `fieldless-saturating-search`. |
| `DepartedHome.FailsTheCallOfAClient` | Its router is a client's. | As strict for clients. The old test used a task's router, so it required the bug. `SendsTheCallOfATaskToThePool` now covers that case. |
| `RepeatsTheReadOfAFloatingPointField` | It is an ordinary test. | Stricter: the value must be exact. A large accumulator is a new expected failure. |
| `RefuseRowNumbersUnderUnknownColumnNames`, `RefuseAnIndexNameInAComment...` | More inputs | Stricter. |
| The users of `bind_home`, `create_large_records` and `set_session_cpu_weight` | The current phase index, a size parameter, and a type annotation | As strict: the earlier callers get the same values. |
| The users of `get_single_cpu_prefix` | The pytest worker's index selects the CPU, instead of the pid. | As strict: each test's load still has one CPU. |

## Eighth review: 7f20d8b to 0cc74e2

The verdicts are model-labelled, by a model that wrote none of the changes. It read the changes of existing tests and checkers, and the later changes of new ones. Where a change
looked like a relaxation, it ran the earlier form against the new code. Times of scenarios and counts of seeds are simulated.

### Weakened, and the earlier form fails

| Test | Change | Cause and verdict |
|---|---|---|
| `TableSeeds` | Seeds 1 to 60, instead of 1 to 100 | **Restored.** In seed 98 a shard moves 17 times, which is a known issue, and now an expected failure. |
| `test_crash_behind_a_rejecting_firewall_loses_no_update`, `R30CrashDuringALongRejectingPartition...` | The first accepted a restart within 3 s of a new voter. The second avoided that case with a `--seed` member. | **A regression, now an expected failure** in both. A reply to a client used to disable R30's assumption that refusing new voters have exited; the log has ended that. No update is lost. Deleting the assumption should fix it, and would delay the restart of a young job from 10 s to the recovery timeout. The case with settled voters now has clients too. |
| `PartialPartition::insert_values` | An idle client, instead of the one with other calls | **A regression.** The busy client misses the 8 s in 4 of 8 cases; by the author's measurement, its other calls wait for snapshots. The other users of `insert_values` pass with it. |
| `test_check_passes` | Accepted "inconclusive" | **It hid a bug.** The launcher never passed `initial_node_count` to its nodes, so a keyed search waited for 0.6 s without a join, and the joins of `check` kept it waiting. Only scenarios set that count. With the count, four nodes all have work after 36 ms instead of 630 ms, and `check` injects 3 or 4 crashes instead of none. |
| `NodeWhoseSaturatedLinkGetsItEvicted...` | Replaced by a test with a milder fault | **Restored, with 1 s more.** The verdict at an eviction is deleted. In 1 of 3 seeds the node therefore joins again and finds itself slow after 9.8 s, while the fault still drops its reports. The verdict keeps the limit of 10 s; the view must list it within 1 s of the fault's end. |
| Checker `client liveness` | Excused disk activity for up to 12 saved snapshots, instead of only during final ones | **Looser by design, and tightened.** A reply now waits for snapshots, so the earlier form fails in 13 more seeds of the suite. Most of those wait on a slow disk for two to five snapshots, and for up to 85 s. It now counts started snapshots, so failing ones cannot extend the excuse. |

### Weakened, and restored

| Test | Change | Verdict |
|---|---|---|
| `test_node_with_a_full_queue_departs` | The node departed after 4,000 tasks, instead of 20,000 | That is at most 4 MiB for each queue of 8 MiB. It passes with 20,000. |
| `test_proposals_to_many_records_evict_no_node` | 60 s instead of 20 s, when it became an ordinary test | It passes with 20 s, in 11 s. |
| `test_repeated_crash_outside_of_a_task_fails_the_job` | Up to 9 crashes, instead of 4 | **Still open.** With the limit of 4, `report` crashed 5 times in two runs on a loaded host. The cause is not traced. |
| Two tests that send SIGTERM to all nodes | Each node may exit 0, instead of 75 | The first node can leave in order. At least one must exit 75. |
| `test_ctrl_c_suspends_the_job...` | No limit of 4 s | The notice is now 600 s, so a wait for any large part of it exceeds the timeout. A fixed delay below 60 s is left to the benchmark. |
| `object_history.hpp` | Tasks only read the integers that clients write | Their operands are random, so after a rollback R220 rightly blocks the writes. `test_writes_race_the_updates_of_tasks_during_a_relocation` has the earlier workload without a crash. With crashes, the client campaign races `update_min` with `compare_exchange`. |
| `ClosureOnLimitedLinks...` | None, but the links were unlimited while the nodes started | A second scenario limits them from the start. It evicts nobody, and takes 78 to 82 s; its bytes need about 30 s. |
| Checker `avoidable loss` | Excused every run whose last view had only leavers and no job directory | That also excused a writer that left too early (R213). The directory must now have been missing before all were leaving, or its holders must have crashed. 500 seeds with `--overlaps --seed-members` pass. |
| Checker `client liveness`, runs without the job directory | No deadline | The deadline runs again if the founder lacks the directory, since such a run answers clients (R214). |

### Weakened, and open

| Test | Change | Verdict |
|---|---|---|
| Three tests of worker processes | Lost the mark `sanitizer`, without a stated reason | No test of worker processes ran under ASan or TSan at 0cc74e2. The earlier form was not run. |
| Seed 309 with overlapping faults | An expected failure | It is excused only for its own message. Seeds 83, 1892 and 3072 were too, and must pass again. |
| `test_check_accepts_finish` | Accepts "inconclusive" | Its search ends at once, so it tests only the repetition of tasks. Another test covers `finish` with a crash. |

### As strict, or obsolete with their mechanism

| Test | Verdict |
|---|---|
| `R156BusyClientsStarveNoDroppedRequest`, now R140 | The old bound was also derived from four admissions in a round. The longest wait is 19.9 s against the derived 22 s. Without the positions of dropped requests it is 41.5 s, so the test fails. |
| `R88SmallJournalBesideASeedMember...`, `R13...Marker...`, `R116...`, `R206...` | Markers and journals are deleted. `SeedMembers.R212KillOfAllNodes...` and `test_seed_members.py` require every update without a command, which is stricter. |
| The other tests of journals and of lost updates | Compared by name with their successors, whose cluster tests were read. Those require exact values without a command. No test repeats the journals' case of leavers on real links of 2 Mbit/s; a scenario does. |
| `may_fail` | Two scenarios set it. Each makes the job fail, and asserts the effect. |
| `R53LeaversOfASaturatingClosure...` | Stricter: the links are limited from the start, and the job must still run at the notice. |
| `R55AnyOfTheReplicas...`, `R152EvictedLeavers...`, `R18PhaseDoesNotEnd...`, `start_stalled_leave`, `test_joiner_behind_a_slow_link_leaves` | The set-up now ensures the state that the test is about. The faults and assertions are the same. |
| `SnapshotsForWaitingClients...` (calls every 15 ms, not 5 ms) | At 5 ms the checker's 4,000 calls run out, and only the lower bound fails. |
| `LateEchoesOfNeighbors...` (checkpoints every 200 ms) | With the default interval only its control fails, in which a verdict is expected. No false verdict appears. |
| `R250SilentNodeIsEvictedWithin40RoundTrips` (was 24) | The rule changed to 32 round trips, and the guarantees say so. The limit is still 6 s. |
| `KeyRules` with `initial_node_count` | All pass without it too. |
| `WritesOnLinksOf2MegabytesPerSecondAreRestored`, `R20NoOperationIsExecuted...`, `R78...`, `R79...`, `BusyWritersStarveNoUpdate` | A harder fault, or the same promise under output commit. |
| `ObjectChecker` across runs | Stricter. Random jobs check the history at the end of each run, before a restart relaxes the calls of tasks. |
| Checkers in a finished round; deadlines after a new home | They apply only to the new features. |
| Tests of input-file tracking, deferred merges, hidden pointers and column guessing | Compared by name only. Their mechanisms are deleted, and such programs or inputs are now refused. |

## Ninth review: 0cc74e2 to a778b21b

The verdicts are model-labelled, by a model that wrote none of the changes. It judged them by reading, and ran nothing. Moves, renames and added tests are not listed.
`tools/promises` is unchanged.

### Weakened

| Test | Change | Verdict |
|---|---|---|
| `test_moved_job_keeps_a_file_name_that_is_not_utf8` | It ignores every partial file, instead of requiring that none remains. | **Weakened.** A moved job now leaves only the old file beside FILE. The test should require no partial file if `has_recorded_bytes`, and otherwise exactly the old one. |
| `assert_each_leaf_once` | In the job directory it looks only for `*.part-*`. The earlier form allowed no other file beside FILE. | **Weakened.** Hidden `.*.run-*` files that remain in `partial-solutions/` after a fault now pass. It should require that directory to be empty or absent. |
| The fault tests of `test_solutions.py`; `interrupt_takeover` | None to the faults, but the partial file now lies in the job directory. | **Weaker in coverage.** A job that expects `--seed` members, has a temporary directory, or has FILE on another file system still writes beside FILE. These tests no longer run that case. Unit tests, and the tests of moves and copies, do. |

### Restorations of the eighth review that are absent at a778b21b

| Test | Change | Verdict |
|---|---|---|
| `test_repeated_crash_outside_of_a_task_fails_the_job` | None. It still allows 9 crashes, instead of 4. | **Not restored,** although it is listed under "Weakened, and restored". |
| `test_check_passes` | None. It still accepts exit code 2. | **Not restored, and the bug is not fixed.** The launcher still passes no `initial_node_count` to its nodes. `docs/architecture.md` says that the wait ends once all nodes of `run` have joined. |
| `PartialPartition::insert_values` | None. It still uses an idle client. | **Not restored.** The regression of the busy client has no expected failure, and the README lists no such known issue. |

### Behaviour changed, or the mechanism is deleted

| Test | Change | Verdict |
|---|---|---|
| `test_start_before_the_arrival...`, `test_copy_and_original_both_finish`, `test_job_that_release_0_1_suspended...` | A moved job leaves the old partial file beside FILE. | **Looser by design,** and documented. The first two require exactly that file. The third deletes it, and requires the exact result without it. |
| `R68TransferredFileWithFurtherLines...` | Replaced by `RunInTheJobDirectoryCopiesTheLines...` | As strict for the promise: the old file keeps its bytes, with and without saved lines. |
| `test_lost_partial_file_fails_the_job` | It removes `partial-solutions/`, instead of the output directory. | As strict. `test_lost_output_directory_fails_the_job_and_loses_no_saved_line` has the earlier fault. |
| `test_partial_file_is_the_only_copy...`, `test_solution_path_changes_only_with...` | They expect an empty marker beside FILE. | As strict: the set of files is still exact. |
| `test_nodes_get_the_variables_that_the_caller_has_changed...` | A changed private flag is refused unless `process_state` names it. | Stricter. The earlier assertions follow with that option. |
| The simulator's `JobDirectory::store_manifest` | It keeps the sections that the last two snapshots name. | Looser as incremental snapshots require. Every extent must still exist, and consecutive snapshots must now share no file. |
| The samples `version-4` and `version-4-logs` | Recorded again by 0cc74e2 | The same assertions. The files of the earlier, unreleased build are no longer read. |

### As strict, or stricter

| Test | Change | Verdict |
|---|---|---|
| `test_waiting_task_with_the_least_priority_runs_first` | The root sleeps for 0.3 s, and the whole order is asserted. | Stricter for the order. It no longer covers a root within one time slice, for which the earlier expectation depended on timing. |
| `test_file_that_is_too_slow_to_read...` | The slow paths match `/lines.`. | As strict: the partial and the complete file are both slow, at the same rate. |
| `LargeJob.ReadsOfTasksContactNoBackup` | It starts a read on every node before each assertion. | Stricter. The earlier form counted proposals, and had no read. |
| `R42ATaskWhoseRecordsAreTooLargeToKeepIsRepeated`, `shard_log_test.cpp`, `job_directory_test.cpp` | A shared set-up, `capture_copy`, and two calls for one | As strict: the same faults, limits and assertions. |
| The tests of connections, evictions, latency bounds, resource limits and unsaved interrupts | They left `known_issues`, and lost the variants without a trigger. | As strict: each has the workload and the limits of its trigger. |
| `test_seed_joiner_in_make_search...`, `test_combine_with_static_scratch_memory...`, `test_nodes_get_a_function...`, `test_killed_job_resumes_on_a_file_system...`, the expected failures of copies | They are ordinary tests. | Stricter. A block-level clone, and a partial file beside FILE on a small file system, remain expected failures. |
| The other tests of `test_solution_ownership.py` and `test_saved_work.py` | Several run for both locations, or for more kinds of copy. | As strict. `test_backup_and_original_both_finish...` is stricter: the original's file must always be unchanged. |
| `test_sample_completes_its_solution_file`, `test_options.py` | More cases | Stricter. |
| `RandomSeeds`, `OverlappingFaults`, `KillsOfAllNodes` | Seeds 83, 309, 1892 and 3072 must pass. | Stricter. The eighth review's row on seed 309 is outdated. |
| `TableSeeds` | Seeds 1 to 100, instead of 1 to 60 | Stricter. Only seed 98 is excused, and only for its own message. |
| `test_crash_behind_a_rejecting_firewall...`, `R30CrashDuringALongRejectingPartition...` | A restart with new voters is an expected failure. The scenario has clients. | Stricter. |
| `test_node_with_a_full_queue_departs`, `test_proposals_to_many_records...`, two tests that send SIGTERM to all nodes, `test_ctrl_c_suspends_the_job...`, `object_history.hpp` | 20,000 tasks, 20 s, exit code 75, a notice of 600 s, and `--update-min` | Restored as the eighth review describes, as are its scenarios in `SlowNode` and `Overload`. |
| Checkers `avoidable loss` and `client liveness` | Narrower excuses | Stricter, as the eighth review describes. The other checkers follow only new types and names. |
| Five tests of worker processes | They have the mark `sanitizer`. | Stricter than at 0cc74e2. `test_worker_that_ends_is_replaced` has it for `kill`, where it once had it for `abort`. The eighth review's row is outdated. |

Five restorations of the fourth, sixth and seventh reviews name tests or programs that were already deleted at 0cc74e2: `R88...BesideASeedMember...`, `ReportsNoEntryIfTheSnapshot...`,
`test_node_without_user_object_code_joins...`, `fieldless-saturating-search` and `R171LinkTestsResumeAfter...`. `R92FrozenHolders...` is now `R92EvictedReplicas...`.

### After that review

The first two weakened tests are restored as it describes. The launcher passes its node count, and `test_check_passes` requires a crash. The busy client has an expected failure, which two seeds show.
The limit of 4 crashes and the fault tests with a partial file beside FILE remain open.

`start_stalled_leave` changed after that review, and has had none. It sometimes chose a leaver whose only neighbors were the coordinator and one paused node, and that leaver rightly exited 0. Release 0.3.0 has
such placements too. It now chooses a leaver that has most nodes as neighbors, which is the usual placement. The limits and assertions are unchanged.

Two tests became expected failures after that review, with unchanged limits. `test_proposals_to_many_records_evict_no_node` was one in release 0.3.0, and had passed only by a longer timeout: it takes 13 s of its 20 s, and
more under load. An eviction still fails it. `test_joiner_behind_a_slow_link_leaves[1]` failed in two of four runs since shards are copied as pages, which is a suspect and not a traced cause.

The checker `client liveness` [now allows the pause](bugs/checker-blames-pause-between-snapshots.md) after a snapshot of over 20 s. That is looser by design, and a new mutation tests its deadline.
The NFS scenario `memory.check_throttling_limit` became an expected failure with unchanged limits. It failed on both NFS versions at d69609d1, where four nodes had run the task within the 45 s on version 3. With 150 s, one job failed by name, and in the other the task stalled all five nodes.

## Expected failures accept only their symptom

Several expected failures excused any failure: a crash, a hang or another wrong value. `assert_promise` now takes the known symptom, the `cluster` fixture fails an expected failure in which a process crashed,
and `test_expected_failures_use_the_helpers_that_check_their_symptom` forbids `pytest.xfail` and a bare skip elsewhere.

| Tests | Excused before | Excused now |
|---|---|---|
| Those of `assert_exit_promise` | Any exit code | Exit code 1 with the known error |
| Late joiners, leavers and results | Also no join, exit or result | Only the delay, after the event has come |
| A visited mark, an early child signal, a NaN key, a rolled-back task's worker | Any failure | The known wrong value or wait |
| `test_proposals_to_many_records_evict_no_node` | Any run over 20 s | A right result within 240 s |
| `test_joiner_behind_a_slow_link_leaves` | A crashed joiner; the first case waited twice | A joiner that is still a member; one timeout |
| `test_efficiency_is_85_percent_with_frequent_pauses` | A wrong result | An efficiency from 50% to 85% |
| The throttling limit on NFS | Any failure of the guest | Running nodes without a result |
| Simulated stalls behind broken links, and the late final snapshot | Any latency | Up to 16 s (measured: 11.2), 80 s (62.3) and 4 s (2.6), after the run has finished |
| Simulated leaves on slow links | Any lost run or missing snapshot | One with a leaver that missed its notice |
| `client liveness` | A pause as long as the last snapshot | The service's own pause, at most 1.5 times the snapshot before it |

`test_check_accepts_finish` requires a verdict with its exit code, and the late replacements' test no longer skips after a crash.

## Changes since release 0.4.0

A model that wrote none of these changes checked them. Its own restorations have had no second check. Tests that only gained cases, longer tokens or new file names are as strict.

| Change | Verdict | Reason |
|---|---|---|
| `test_upgrade_step_accepts_no_loss...`: `run_count` 6 for 5 | As strict | The count is exact. `restart` now claims a run after a refusal, and the assertions on the loss are unchanged. |
| `SuccessionMutation.IsDetected` searches until the expected property fails | Looser, slightly | The expected property must still fail within 300 seeds, but earlier seeds may now break any other. Since restored: a scenario names the one other property that it allows. |
| The succession simulator's timeout grows by 300 ms a task | As strict for the old modes; doubtful with `--seed-members` | Only that new mode gets it, after seed 18200552 had failed. 300 ms is the longest step. That seed now takes another path, and 740 seeds took at most 76 s of the old 160 s. |
| The mutation `skips_log_syncs` loses all records instead of half | Looser | A total loss is easier to detect. Since restored: it loses only the records after the first 20, which leaves no gap. |
| `test_one_task_splits_for_all_workers_of_all_nodes` ran without checkpoints | Was looser; restored | It again also runs with the default interval. There the task's age is 0.45 s for 1 s, since checkpoints split tasks of 0.5 s. |
| Two Python expected failures have new triggers | Were looser; restored | Each old trigger is now a test that requires the refusal. `test_late_task_keeps_the_identity_of_a_changed_object` passes on 0.4.0, so on one worker it shows a regression. |
| `test_check_finds_state_that_tasks_share` passes `compare_with_caller=False` | Was looser; restored | It also requires the refusal under the default. |
| A changed buffer gives the exact result; a private run answers no client; enums and functions are hashed; mode 0700; the `WriteFence` tests | As strict or stricter | Each asserts the new behavior exactly. R71 allows no deletion instead of one. |
| The checkers `exact result`, `log agreement`, `client liveness` and `stale answer` | Stricter | They cover finished rounds, replicas' objects and finished results, and allow a shorter pause. |
| Expected failures need their symptom | Stricter, with three exceptions; restored | The limits of 20 s (rack), 28 s (large map) and 30 s (deep stack) had become longer waits, which also loosened the runs without triggers. |
| `test_add_is_visible_within_10_s_with_a_slow_combine` | As strict, but weak | It ends at the first lag over 10 s, so its bound of 60 s cannot tell a late `add` from a lost one. It now rejects errors other than `not_found`. |
| `test_burst_of_leavers_on_a_loaded_cpu...` | Too strict as first written | It failed twice at a load of 10 per CPU: late leavers lost a shard, and others exited 75, which the known issue allows. |

## Fixed seeds that changed message sizes have moved

| Test | Change | Strictness |
|---|---|---|
| The fault budget, and `client liveness` | See [overloads](bugs/fault-budget-ignores-overloads.md) and [write errors](bugs/checker-blames-injected-write-errors.md). | Looser only during an overload, and on a disk with random errors |
| `KillsOfAllNodes.TakeBackNoReplyOfAMemberWithoutTheDirectory` | Seeds 1 to 75 no longer reach `remote_manifest_written`; two did in 0.4.0, and three of the next 75 do. Later seeds run until one has. | The same seeds and checks. Only that branch may be reached after the block. |
| `PartialPartition.R149ShardsServeWhileTwoRacksLackTheirLink`, seed 3 | A call takes 8.5 s, while three evicted nodes return in turn: the known issue of `OverlappingReturns`. It is not fixed. | A strict expected failure between 8 and 9 s. The other seeds keep the limit of 8 s. |

## The last changes of the fault model

A second model that wrote none of them read these.

| Test | Verdict |
|---|---|
| `FaultBudget` during overloads, `client liveness` with injected write errors, later seeds for `remote_manifest_written` | Looser, and justified: the model or the checker was wrong. |
| Seed 3 of `R149ShardsServeWhileTwoRacksLackTheirLink` | Looser. It now shows the known overlap of returns, with 8.5 s, and is a strict expected failure. |
| `test_burst_of_leavers_on_a_loaded_cpu_exits_within_the_notice` | It excused any exit 75 beside a late leaver, and now needs the lost shard or quorum. |
| The sweeps of `test_ported_programs.py` | A `main` that starts a launcher in a node is refused, where an unreleased version ran it. |
| `test_generated_scripts.py` | Its stride of seeds rose from 7 to 11 as the generator grew. |
| `SuccessionMutation.IsDetected`, `skips_log_syncs` | Stricter |

Two races of tests were removed afterwards, without that check: the job of `test_joiner_returns_to_its_seeds_when_all_members_that_it_knows_crash` could end before the test saw its members,
and another process could take a port in `test_wait_ignores_the_failure_of_seed_members_of_a_superseded_run`.
`test_work_survives_the_replacement_of_all_members_during_make_search` now also accepts a member that has left before the writer noticed its signal. That is not independently checked either.

## Changes since 8e0a7484

Two models that did not write these changes checked them. Tests that only moved, gained cases or lost the mark of a fixed issue keep their workloads and limits.

### Looser without a good reason

| Test | Change | Verdict |
|---|---|---|
| `Cluster.assert_finished` | In sanitizer builds, the result may come 25 s after the last task, instead of 5 s. | It also applies to ASan, but was measured only under TSan, where a result of 5 MB takes 2.2 s of CPU time instead of 0.1 s. Release builds keep 5 s. |
| `HandoverOrder.R52Founder...`, which is new | It missed its guessed time (10 s against 8, simulated), and now asserts only the order of the copies. | It fails without the fix, but nothing bounds the time for which a shard has one replica. |

### Weaker by design

| Test | Change |
|---|---|
| `test_value_of_a_table_changes_no_object_of_the_search` | It passes `compare_with_caller=False`, since the identity check refuses its `is`. That refusal is a known issue. |
| `test_late_task_that_needs_the_identity_of_a_changed_object_is_refused` | It requires a refusal. The expected failure that it replaces required the identity. |
| `test_long_top_k_list_is_exact` | It has 300,000 items, and no longer a ratio of CPU times. |
| `test_instances_may_declare_that_their_tables_are_constant` | Its program declares `ignore_task_writes` instead of `std::tie()`. |

### Justified

| Test | Change and reason |
|---|---|
| `test_repeated_crash_outside_of_a_task_fails_the_job` | Exactly 3 crashes instead of 3 to 9, since the cause is fixed |
| `test_job_with_a_lost_shard_restarts_while_its_members_are_replaced` | 2 recovery timeouts again, instead of 5 |
| `test_kill_at_each_step_of_a_publication` | It runs further jobs until all four kills have occurred. A loaded host had ended the job after two. |
| `test_bound_is_valid_and_monotonic_under_crashes_and_leaves` | The tree's leaves are 15 times slower until both faults have occurred. The job could end first. |
| `test_suspended_job_shows_the_incumbent_of_its_snapshot` | It runs until four suspensions have had an incumbent, and one without must have no leaf. The time limit could expire before the first leaf. |
| Timeouts that only detect hangs | In sanitizer builds, 900 s instead of 120 s for unit tests, and 180 s instead of 60 s for `DEFAULT_TIMEOUT_S`. Simulations get 1,800 s instead of 600 s. The old ones expired at loads of 90 to 110. |
| `LargeJob.StalledProposalsCauseNoPingsToTheirHome` | The replicas of shards whose primary is the home may ping it, as R282 now intends. That is 3 of 16 nodes; the first change excused up to 9. |
| `PendingRecords.WorseProposalsAreNotSentToTheHome`, which is new | It allowed 3 of 8 senders for one untraced second sender. After the review it allows only the winner again. |
| `BulkTraffic.KeysForAHotSpotArePaced`, `BurstsOfOneStallRaiseThePacingIntervalOnce` | Deleted with the pacing timer, and replaced by `HotSpotGetsOneBurstForEachAcknowledgement`. `run_round_trips` now polls while time passes, since time without a poll counts as the thread's own delay. |
| Seed 3 of `PartialPartition.R149ShardsServeWhileTwoRacksLackTheirLink` | It accepts its known delay of 8 to 9 s without requiring it. The timing has shifted, and the issue is not fixed. |
| `PartialPartition.AllNodesLeaveBesideARelayOnSlowLinks` | The known symptom also accepts an evicted leaver that has returned without a replica (R152). |
| `test_best_first_order_runs_at_full_speed_in_worker_processes` | 9 marks instead of 7, and no run with threads is subtracted. With 3,600 tasks, the fixed cost of processes was near the limit. |
| `test_stripped_executable_requires_the_declaration` | It asserted the bug. `test_stripped_skeleton_without_derived_data_runs` and `test_stripped_executable_that_sets_a_variable_requires_the_declaration` replace it. |
| The samples `version-5*` | Recorded again, since the fingerprint changed. The format is unreleased. |
| `PairError` in `test_errors.py`; the generator's `numpy_error_mode` | The class got a faulty `__reduce__`, since the old one can now be restored. The mode must now give the exact result instead of a refusal. |
| `test_moved_task_holds_the_unchanged_objects_and_functions` | It lost its write to a cached value, which hid a regression. The write is restored. |
| `test_changed_value_of_a_cached_property_is_passed_by_value`, and its form with a frozen dataclass | Strict expected failures again, since their fix was undone |
| `test_founder_of_a_growing_table...`, `test_replicas_of_a_table_that_tasks_read...`, `test_job_ends_within_5_s...` | These heavy tests lost their marks after one passing run each. |

## Changes since dc1d2e01

The verdicts are model-labelled, by a model that wrote none of these changes. It read every change of an existing test or checker, and the new tests. Changes that only follow a new type are not listed.
The new real-process tests up to 6133e2dc also ran once without root, on two cores of a host with a load of 60 to 115. One strict expected failure passed, which [showed a bug](bugs/instances-refuse-scratch-and-constants.md).

### Looser

| Test | Change | Verdict |
|---|---|---|
| `PoolShare.SaturatedMemberGivesUpMostOfItsPartitions` | Commit 6598a855 made seed 1 [an expected failure](bugs/small-partitions-hide-a-slow-node.md). | **Restored,** since the bug is fixed. The excuse had checked the result first, and kept the workload and limits. But it applied to every seed, so seeds 2 and 3 could have regressed unnoticed. |
| Checker `idle cluster` | Its second starts anew with each join that precedes the key pool. | **Looser, kept.** The system waits 0.6 s after such a join by design, for at most 5 s in all. The checker does not enforce those 5 s. |
| Checkers `liveness` and `unjustified outcome` | A run without a directory holder may wait, and may be lost, once it has begun to wait for one to publish its solutions (R133). | **Looser, kept.** R133 needs both, and the simulator supplies such a node. But the checkers trust the system's own trace of that wait, for the rest of the simulation, and do not require the recovery timeout before the loss. `test_solutions_are_published_only_with_the_directory` covers a holder that returns in time. |
| `test_launcher_that_starts_after_the_end_prints_the_result` | The late launcher starts 6 s after the printed result, within a join timeout of 300 s, instead of after the first launcher's exit. | **Weaker, kept.** The earlier form needed an answer when no process was left. The new one still exceeds the 5 s of the bug, and a second test requires the exit. |
| `test_members_that_have_left_their_directory_join_its_next_run` | Replaced by `test_unconfirmed_results.py` and a narrower expected failure | **Weaker, kept.** It required one run, which [no protocol can give](unconfirmed-results.md). The new tests require one answer, and the expected failure accepts only exit code 0 after the directory's exact result. |
| `ShardLogTest.ReadAfterFinishOmitsTheValueOfAnAbandonedTask` | Its successors require `rolled_back_update_read`. | **Weaker, kept.** The expected failure asked for the older value. A wrong answer has become a failed job, which remains a known issue. |
| `test_unrelated_kills_during_memory_alerts_do_not_fail_the_job` | It lost its mark, gained a case with eight kills, and is skipped if a node has no alert. | As strict for three kills, whose alerts it now verifies. The new case accepted any exit code 1; **restored** to the error of exhausted memory. Other tests of that file fail if alerts are missing. |
| `test_slow_make_search_delays_no_instance_line` | A unit test counts the constructions. | **Narrower.** Nothing tests that the lines of one report are formatted in parallel, or the delay of a real line. |
| `test_very_large_task_evicts_no_node` | It requires the result instead of `task_too_large`, and is heavy. | Stricter, but CI no longer runs several nodes with a task that is large for their lease. It runs `LargeValues`, which compares the addresses of the buffers. |
| `test_value_that_cannot_be_sent_is_refused_unless_it_is_process_state` | Its task now uses the value. | Weaker by design. New tests cover the unused value, and a task that catches the refusal. |
| `test_instances_do_not_share_a_table_that_a_task_builds`, `test_search_that_draws_from_the_seed_of_a_parser_is_refused`, `test_later_job_is_refused_if_main_has_changed_its_state` | Their cases with a `thread_local` table or a seed are no longer refused. | Stricter: new tests require the exact results of those cases. |

### As strict

| Test | Change |
|---|---|
| The former expected failures of refusals, stalls, lost workers and reloading | They moved to the ordinary files with their workloads, and require what they used to promise. |
| The expected failures of set-up code, moves, stripped programs, `final` classes and instances | Each was narrowed to the case that remains, and still accepts only its symptom. The fixed case has an ordinary test. |
| The tests of a monitor's hanging mount, of the tasks behind a long one, and of the lines beside large instances | The default timeout replaces 2 to 5 s. Each bug lasted until the test released it, so any timeout shows it. |
| `test_write_after_the_update_of_a_task_takes_about_a_second` | A unit test requires the marker of an urgent batch, and `BoundRules` the flush of such a batch. No test measures the write. |
| `test_list_of_a_search_with_keys_takes_linear_time` | A count of encodings replaces a ratio of CPU times. |
| `ChunkResults.ResultOfAChunkOfRelease04IsKeptByFinish` | A scenario with a crash and a unit test require the result. Neither reads a real snapshot of 0.4.0. |
| `test_directory_of_all_users_keeps_its_mode` | It asserted the warning, and now the mode of each entry. |
| `RepeatedSetUp.FindsTheStepsOfASnapshotThatNumbersAllCallsInOneSequence` | It has three records and three sizes of the constant instead of one. |
| The NFS scenario with `memory.high` | It lost its mark, and keeps its 45 s. |
| `test_leavers_keep_their_notice_while_a_table_fills_on_little_cpu_time` | It lost its mark. It is heavy, so CI does not run it. The evidence is three runs of a like case without a late leaver. |
| `HandoverOrder.WritesOnLinksOf4MegabytesPerSecondLoseNoShard` | It lost its excuse, and requires the complete handover. The bug that remains on slower links has no expected failure. |
| `PendingRecords.ReadFollowsTheSupersededProposalOfItsNode` | One seed let the better value reach its home before the read. The scenario now blocks that, so each seed reaches the case. Its assertions are unchanged. |
| `test_spare_worker_processes_stay_within_the_memory_limit` | It allows one solver for each node instead of two. |

## Changes since 0b321a9a

The verdicts are model-labelled, by a model that wrote none of these changes. It read every change of an existing test or checker, and the new tests.
The new real-process and Python tests also ran with and without root, up to 20 at a time on two or three cores of a host with a load of 120. None failed by chance.
Those that were added after e610de86 were only read.

### Looser

| Test | Change | Verdict |
|---|---|---|
| Checker `liveness`, placement | A view restarts the deadline if it changes an object shard of a node that [has stalled for a heartbeat interval](bugs/brief-stall-moves-replicas.md) within the last lease. | **Looser, kept.** R282 allows that move, and no brief stall is that long with the default lease. But the restart also covers the moves of other shards for the next 2 s. The bound on the moves of each shard is unchanged. |
| Checker `early done` | It accepts incomplete tasks in the view that follows a finished round. | **Looser, kept.** The checker was wrong for a finish that a further round follows. It still requires a committed `finish` for every view with a finished round. |
| `test_make_root_of_a_space_with_moves_fills_a_table_once_but_a_slot_for_each_worker`, and the expected failure for states with a pointer | `--append` required the exact result. It now requires a refusal, in an endless tree. | **Weaker, kept,** since the copies of root states were undone. An append that only late tasks read is wrong again, as in 0.4.0, and has an expected failure. The other options keep the exact result. |
| `test_changed_value_of_a_cached_property_is_passed_by_value`, and its form with a frozen dataclass | Their four cases require a refusal instead of the result. The expected failure has one case, after 300,000 tasks. | **Weaker, kept.** A wrong answer has become a refusal. The case that remains accepts only the sum 0. |
| `test_same_command_with_another_seed_prints_the_stored_result` | Its second seed comes from the clock, and another constant seed must be refused. | **Narrower, kept.** The expected failure asked for the result of another seed, which would be wrong. |
| `test_read_of_a_record_with_a_witness_is_guarded_unless_set_up_code_reads_it` | It lost its mark, and requires the named error. | **Narrower, kept.** The case in which set-up code reads the record and ignores it has a strict expected failure. |
| The tests of a repeated import for closed files, and `test_make_worker_precedes_the_root_and_the_set_up_code_of_any_search`, all new | Deleted with the two fixes that were undone | Each bug has a strict expected failure and a known issue again. The expected failure of a truncation by native code was lost with them, and is **restored** as a case of that for closed files. |

### As strict or stricter

| Test | Change |
|---|---|
| `test_round_that_prunes_by_the_value_of_an_abandoned_task_fails` | It requires the exact result instead of the error, also for a register and in worker processes. Another test keeps the error for a value that set-up code has read. |
| `test_copy_and_original_both_finish`, `test_moved_job_keeps_a_file_name_that_is_not_utf8`, `SolutionFile.RunInTheJobDirectoryCopies...` | The exact set or count of the remaining files includes the mark of R134. |
| The former expected failures of `rand` in set-up code, of a parser's static map, of `is` between local variables and of the caller's log | They keep their workloads, and require what they used to promise. |
| `test_seed_member_stores_no_cancellation...`, `test_start_during_the_transfer...`, `test_dataclass_keeps_the_attributes_that_are_no_fields` | Further assertions and cases |
| `test_finish_and_records_belong_to_one_instance` | Its program finishes at the first leaf whose index is 500 modulo 512, instead of leaf 500. The test was wrong: no order of chunks is promised, so that leaf of a tree of depth 50 could wait forever. Still only one leaf finishes, and the assertions are unchanged. |
| `ported_search.cpp` | The padding of its constant table now always differs between the parser and a task. |
| The mock of `scancel` | `--state=PENDING` now cancels the pending jobs. |

## Changes of 58ce263c and 66fa17a4

The verdicts are model-labelled, by a model that wrote none of these changes. It only read the two unit tests.

| Test | Change | Verdict |
|---|---|---|
| `test_finish_and_records_belong_to_one_instance` | See above | **As strict, and it hides no hang of `finish`.** Under load, the earlier program had no result after 12 s in 6 of 467 jobs. The new one ended in 1,000 of 1,000, and it also has only one finishing leaf. A lost `finish` would have stopped about 13 of them. |
| `ShardLogTest.UpdatesAwaitASnapshotOfTheRoundAndReadsDoNot` | An `add` must await snapshot 2 instead of 1. | **Stricter.** The earlier value was [the bug](bugs/client-add-reaches-earlier-round.md). `AddAndRecordUpdateAwaitOnlyTheCreationOfTheirObject` still requires that the adds of tasks cause no further wait. |
| `WitnessReadTest.FailsTheJobUntilSetUpCodeReadsTheRecord` | Its second round stores and reads 6 instead of 5. | **Narrower, kept.** It no longer requires an error for a value whose witness set-up code has already read. `LaterRoundMayReadAValueThatSetUpCodeHasRead` requires the opposite. The second round still shows that a read by set-up code excuses no later value. |

A further model read these two changes.

| Test | Change | Verdict |
|---|---|---|
| `test_long_task_splits_for_all_workers` | It spares a worker whose task has started six times. In one run, its random kills had hit one task eight times, which fails a job by design. | As strict otherwise: the assertions, the workload and the 20 kills are unchanged. |
| `test_truncation_of_the_mapped_file_fails_the_job_and_crashes_no_node` | A further case with long tasks | Stricter |
