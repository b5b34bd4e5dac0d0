function(check_model name expected)
  add_test(NAME spec_${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check.sh ${model} ${expected} ${ARGN})
  set_tests_properties(spec_${name} PROPERTIES LABELS spec)
endfunction()

set(model shard)
# One search with every bound raised would take too long, so each gets its own.
check_model(failover holds)
check_model(more_epochs holds -DEPOCHS=4 -DATTEMPTS=1)
check_model(longer_log holds -DEPOCHS=2 -DENTRIES=3)
check_model(recovery holds -DRECOVERY -DUNSYNCED -DEPOCHS=4 -DATTEMPTS=1)
# A backup is dropped, and then rejoins, or the shard fails over or loses every replica.
check_model(dropped_backup holds -DIN_SYNC=7 -DEPOCHS=4 -DATTEMPTS=1)
check_model(dropped_backup_recovery holds -DIN_SYNC=7 -DRECOVERY -DEPOCHS=4 -DATTEMPTS=1)
check_model(deltas holds -DDELTAS -DEPOCHS=4 -DATTEMPTS=1)
check_model(deltas_recovery holds -DDELTAS -DIN_SYNC=7 -DRECOVERY -DEPOCHS=4 -DATTEMPTS=1)

foreach(flaw CHECKPOINT_BEFORE_CUT DELTA_BEYOND_CHECKPOINT)
  check_model(${flaw} fails -D${flaw} -DDELTAS -DEPOCHS=4 -DATTEMPTS=1)
endforeach()
check_model(COMMIT_ON_TWO_OF_THREE fails -DCOMMIT_ON_TWO_OF_THREE -DIN_SYNC=7 -DATTEMPTS=1)
check_model(LONE_DISK_LEADS fails -DLONE_DISK_LEADS -DRECOVERY -DATTEMPTS=1)
check_model(CEILING_IN_ANY_EPOCH fails -DCEILING_IN_ANY_EPOCH -DRECOVERY -DEPOCHS=4)
check_model(LEAD_ON_HEARSAY fails -DLEAD_ON_HEARSAY -DRECOVERY -DEPOCHS=4 -DATTEMPTS=1)
set(recovery -DRECOVERY -DEPOCHS=4 -DATTEMPTS=1)
check_model(COMMIT_ON_HOLD fails -DCOMMIT_ON_HOLD ${recovery} -DIN_SYNC=7)
check_model(WORD_FROM_DISK fails -DWORD_FROM_DISK ${recovery})
check_model(CEILING_FROM_MEMORY fails -DCEILING_FROM_MEMORY ${recovery} -DUNSYNCED=2)
check_model(CEILING_LESS_UNSYNCED_OPENING fails -DCEILING_LESS_UNSYNCED_OPENING ${recovery} -DUNSYNCED
            -DENTRIES=3)
foreach(flaw NO_FENCE NO_DUPLICATE_CHECK LAUNCH_BEFORE_FENCE REUSE_ATTEMPT)
  check_model(${flaw} fails -D${flaw})
endforeach()
foreach(flaw ANNOUNCE_BEFORE_SAVE FOLLOW_OLD_TERM COMMIT_ALONE IGNORE_JOINERS JOIN_IN_ANY_EPOCH
        SERVE_INHERITED_TAIL)
  check_model(${flaw} fails -D${flaw} -DEPOCHS=4 -DATTEMPTS=1)
endforeach()

set(model lanes)
check_model(two_lanes holds)
foreach(flaw FORGET_SPAN_END FORGET_SPAN_ROWS ROWS_OF_LONGEST END_OF_SHORTEST CUT_ANEW)
  check_model(${flaw} fails -D${flaw})
endforeach()

set(model reuse)
check_model(replies_stand_in holds)
foreach(flaw ANY_REPLY SPARE_OF_ARRIVED SPARE_OF_OTHER COUNT_OWN_STEPS)
  check_model(${flaw} fails -D${flaw})
endforeach()

set(model join)
check_model(task_joins holds)
foreach(flaw NO_HOLD HOLD_AT_ZERO ALIGN_TO_LOWEST ALIGN_ON_ONE_ANSWER GREET_EARLY
        RETIRE_WITHOUT_COUNT NUMBER_AFTER_THE_END NOBODY_LEFT_TOO_SOON)
  check_model(${flaw} fails -D${flaw})
endforeach()

set(model leave)
check_model(task_leaves holds)
foreach(flaw BEFORE_THE_FENCE ON_ONE_ANSWER BY_THE_CURSOR WITHOUT_SUCCESSOR)
  check_model(${flaw} fails -D${flaw})
endforeach()

set(model continuation)
check_model(continuation holds)
foreach(flaw SWAP_WITHOUT_CLAIM PUBLISH_WITHOUT_CLAIM SWAP_WHILE_PUBLISHING START_BEFORE_THE_END
        VERSION_BY_OWN_ID)
  check_model(${flaw} fails -D${flaw})
endforeach()
