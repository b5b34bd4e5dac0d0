function(check_model name expected)
  add_test(NAME spec_${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check.sh ${expected} ${ARGN})
  set_tests_properties(spec_${name} PROPERTIES LABELS spec)
endfunction()

# One search with every bound raised would take too long, so each gets its own.
check_model(failover holds)
check_model(more_epochs holds -DEPOCHS=4 -DATTEMPTS=1)
check_model(longer_log holds -DEPOCHS=2 -DENTRIES=3)
check_model(recovery holds -DRECOVERY -DEPOCHS=4 -DATTEMPTS=1)
# A backup is dropped, and then rejoins, or the shard fails over or loses every replica.
check_model(dropped_backup holds -DIN_SYNC=7 -DEPOCHS=4 -DATTEMPTS=1)
check_model(dropped_backup_recovery holds -DIN_SYNC=7 -DRECOVERY -DEPOCHS=4 -DATTEMPTS=1)

check_model(COMMIT_ON_TWO_OF_THREE fails -DCOMMIT_ON_TWO_OF_THREE -DIN_SYNC=7 -DATTEMPTS=1)
check_model(LONE_DISK_LEADS fails -DLONE_DISK_LEADS -DRECOVERY -DATTEMPTS=1)
check_model(CEILING_IN_ANY_EPOCH fails -DCEILING_IN_ANY_EPOCH -DRECOVERY -DEPOCHS=4)
check_model(LEAD_ON_HEARSAY fails -DLEAD_ON_HEARSAY -DRECOVERY -DEPOCHS=4 -DATTEMPTS=1)
foreach(flaw NO_FENCE NO_DUPLICATE_CHECK LAUNCH_BEFORE_FENCE REUSE_ATTEMPT)
  check_model(${flaw} fails -D${flaw})
endforeach()
foreach(flaw ANNOUNCE_BEFORE_SAVE FOLLOW_OLD_TERM COMMIT_ALONE IGNORE_JOINERS JOIN_IN_ANY_EPOCH
        SERVE_INHERITED_TAIL)
  check_model(${flaw} fails -D${flaw} -DEPOCHS=4 -DATTEMPTS=1)
endforeach()
