#!/usr/bin/env bash
# Checks instances of log.pml with Spin, one per core, and prints a line for each.
#   model/check.sh            the small instances, which CI runs
#   model/check.sh --all      also the large ones, which take up to an hour and 30 GB each
#   model/check.sh NAME       one instance, with the schedule that breaks the invariant if it has one
set -euo pipefail
script_path=$(readlink -f "${BASH_SOURCE[0]}")
model_directory=$(dirname "$script_path")

readonly FAILOVER="MAX_RECORD_COUNT=4 MAX_EDIT_COUNT=1"
readonly RESUME="SEQUENCER_ROLLBACK MAX_RECORD_COUNT=2 MAX_EDIT_COUNT=2"
readonly LONG_RESUME="SEQUENCER_ROLLBACK MAX_RECORD_COUNT=3 MAX_EDIT_COUNT=1"
readonly DELEGATION="$RESUME MAX_DELEGATION_COUNT=1"
readonly FIRST_OWNER="DELEGATORS=1 ABSENT_NODES=4 SUCCESSORS=0"
readonly FIRST_DELEGATION="$DELEGATION $FIRST_OWNER"
readonly RESUMED_OWNER="$FIRST_DELEGATION RESUMED_NODES=1"
readonly RESUMED_FOLLOWER="$FIRST_DELEGATION RESUMED_NODES=2"
readonly TWO_DELEGATES="$RESUME $FIRST_OWNER RESUMED_NODES=1 MAX_DELEGATION_COUNT=2 DELEGATE_COUNT=2 \
LATER_ABSENT_NODES=2 CLAIMANTS=4 SAVES_FIRST_DELEGATION"
readonly MOVE="NODE_COUNT=5 MOVE_TARGET=28 MAX_EDIT_COUNT=0"
readonly LOSS="$MOVE COORDINATOR_ROLLBACK"
readonly LOST_START="$LOSS CLAIMANTS=2 SUCCESSORS=0 RESTORED_RECORDS=1"
readonly LOST_CANCEL="$LOSS CLAIMANTS=2 SUCCESSORS=0 RESTORED_RECORDS=2"
readonly LOST_END="$LOSS CLAIMANTS=9 SUCCESSORS=0 RESTORED_RECORDS=2"

# An instance's name, its size, whether the invariant is expected to hold, and its definitions.
readonly INSTANCE_TABLE="\
failover                small holds $FAILOVER
resume                  small holds $RESUME
delegation              small holds $FIRST_DELEGATION
two-delegates           small holds $TWO_DELEGATES
move                    small holds $MOVE MAX_RECORD_COUNT=4
lost-writes             small holds $LOSS MAX_RECORD_COUNT=4
lost-start-of-move      small holds $LOST_START MAX_RECORD_COUNT=5
lost-end-of-move        small holds $LOST_END MAX_RECORD_COUNT=5
lost-cancel             small holds $LOST_CANCEL MAX_RECORD_COUNT=5
no-promise              small fails $FAILOVER NO_PROMISE
no-epoch-start          small fails $FAILOVER NO_EPOCH_START
no-joint-quorum         small fails $MOVE MAX_RECORD_COUNT=4 NO_JOINT_QUORUM
no-witness              small fails $RESUME NO_WITNESS
no-witness-read         small fails $RESUME NO_WITNESS_READ
no-watch-barrier        small fails $RESUME NO_WATCH_BARRIER
no-own-report           small fails $RESUME NO_OWN_REPORT
no-fork-check           small fails $RESUME NO_FORK_CHECK
no-epoch-start-fork     small fails $LONG_RESUME NO_EPOCH_START_FORK_CHECK
no-owner-rollback-check small fails $RESUME NO_OWNER_ROLLBACK_CHECK
no-delegate             small fails $RESUMED_FOLLOWER NO_DELEGATE
no-delegation-read      small fails $RESUMED_FOLLOWER NO_DELEGATION_READ
no-delegate-fence       small fails $RESUMED_FOLLOWER NO_DELEGATE_FENCE
no-in-sync-publication  small fails $RESUMED_OWNER NO_IN_SYNC_PUBLICATION
no-in-sync-fork-check   small fails $RESUMED_OWNER NO_IN_SYNC_FORK_CHECK
no-closing-fence        small fails $RESUMED_OWNER NO_CLOSING_FENCE
no-closing-check        small fails $RESUMED_OWNER NO_CLOSING_ROLLBACK_CHECK
no-closing-position     small fails $RESUMED_FOLLOWER NO_CLOSING_POSITION
no-reuse-fence          small fails $TWO_DELEGATES NO_REUSE_FENCE
early-positions         small fails $RESUMED_OWNER EARLY_POSITIONS
no-value-comparison     small fails $LOST_CANCEL MAX_RECORD_COUNT=7 NO_VALUE_COMPARISON
no-later-record-check   small fails $LOST_START MAX_RECORD_COUNT=5 NO_LATER_RECORD_CHECK
no-other-owner-check    small fails $LOST_START MAX_RECORD_COUNT=5 NO_OTHER_OWNER_CHECK
no-joint-claim          small fails $LOSS MAX_RECORD_COUNT=4 NO_JOINT_CLAIM
no-final-attempt-check  small fails $LOSS MAX_RECORD_COUNT=4 NO_FINAL_ATTEMPT_CHECK
no-cancel-attempt-check small fails $LOST_CANCEL MAX_RECORD_COUNT=5 NO_CANCEL_ATTEMPT_CHECK
no-record-confirmation  small fails $LOST_START MAX_RECORD_COUNT=5 NO_RECORD_CONFIRMATION
both-rollbacks          small fails $RESUME COORDINATOR_ROLLBACK
long-resume             large holds $LONG_RESUME
any-delegation          large holds $DELEGATION
two-delegations         large holds $RESUME $FIRST_OWNER RESUMED_NODES=1 MAX_DELEGATION_COUNT=2
long-delegation         large holds $LONG_RESUME $FIRST_OWNER CLAIMANTS=6 RESUMED_NODES=2 MAX_DELEGATION_COUNT=1
long-delegating-owner   large holds $LONG_RESUME $FIRST_OWNER CLAIMANTS=6 RESUMED_NODES=1 MAX_DELEGATION_COUNT=1
long-lost-writes        large holds $LOSS MAX_RECORD_COUNT=5
long-lost-start-of-move large holds $LOST_START MAX_RECORD_COUNT=6
long-lost-cancel        large holds $LOST_CANCEL MAX_RECORD_COUNT=7
long-lost-end-of-move   large holds $LOST_END MAX_RECORD_COUNT=6"

check_instance() {
  local name size expected definitions actual=holds options
  read -r name size expected definitions < <(grep "^$1 " <<<"$INSTANCE_TABLE") || {
    echo "model/check.sh: there is no instance with name=$1" >&2
    exit 2
  }
  read -r -a options <<<"-D${definitions// / -D}"
  work_directory=$(mktemp -d)
  trap 'rm -rf "$work_directory"' EXIT
  cd "$work_directory"
  cp "$model_directory/log.pml" .
  spin -a "${options[@]}" log.pml
  gcc -O1 -w -DSAFETY -DNOREDUCE -DCOLLAPSE -DMEMLIM=30000 -o verifier pan.c
  ./verifier -E -n -m10000 >result.txt
  if grep -q 'assertion violated (' result.txt; then
    actual=fails
  elif ! grep -q 'errors: 0' result.txt || grep -qE 'Search not completed|too small' result.txt; then
    actual=incomplete
  fi
  if [[ $actual == fails && ($2 == schedule || $expected == holds) ]]; then
    spin -t -T "${options[@]}" log.pml | grep -E '^(node|record|the) '
  fi
  [[ $actual == "$expected" ]] || printf 'FAILED, expected=%s: ' "$expected"
  echo "$name ($size): the invariant $actual after $(awk '/states, stored/ { print $1 }' result.txt) states in $SECONDS s"
  [[ $actual == "$expected" ]]
}

case ${1:-} in
  "" | --all)
    awk -v all="${1:-}" 'all || $2 == "small" { print $1 }' <<<"$INSTANCE_TABLE" |
      xargs -P "$(nproc)" -I {} "$script_path" {} summary
    ;;
  *) check_instance "$1" "${2:-schedule}" ;;
esac
