#!/usr/bin/env bash
# Starts a local cluster on an earlier commit and upgrades it node by node, as docs/operators/runbook.md describes, through the
# rise of the feature level. Clients of the earlier commit edit throughout, and the benchmark's checker compares what
# they saw with the stored logs.
set -euo pipefail

if (($# != 1)); then
  echo "Usage: scripts/test-upgrade.sh EARLIER_COMMIT" >&2
  exit 2
fi
readonly TIMEOUT_SECONDS=120
readonly LOAD_SECONDS=180

source_directory=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
# shellcheck source=scripts/releases.sh
source "$source_directory/scripts/releases.sh"
earlier=$(build_release "$1")
reserve_ports
work_directory=$(mktemp -d)
readonly seed=$((1 + ${LATTICE_TEST_SEED:-0}))
readonly current=$source_directory/lattice earlier cluster=$work_directory/cluster

clean_up() {
  local exit_code=$?
  for pid in $(jobs -p); do
    kill "$pid" 2>/dev/null || true
  done
  [[ ! -d $cluster ]] || "$current" cluster stop --data-dir "$cluster"
  if ((exit_code == 0)); then
    rm -rf "$work_directory"
  else
    echo "The upgrade test failed. Logs and data are in $work_directory" >&2
  fi
}
trap clean_up EXIT

# Prints the field $2 of the node $1.
read_node_field() {
  node -p 'require(process.argv[1]).nodes.find(({ id }) => id === process.argv[2])[process.argv[3]].toString()' \
    "$cluster/cluster.json" "$1" "$2"
}

wait_until() {
  local deadline_seconds=$((SECONDS + TIMEOUT_SECONDS))
  until "$@"; do
    if ((SECONDS > deadline_seconds)); then
      echo "Timed out after $TIMEOUT_SECONDS s: $*" >&2
      exit 1
    fi
    sleep 0.2
  done
}

# Succeeds if the response to the monitoring path $2 of the node $1 matches the pattern $3.
has_response() {
  grep -Eq "$3" < <(curl --silent "$(read_node_field "$1" monitoringUrl)$2")
}

# The process of a detached node can remain as a zombie.
has_exited() {
  [[ $(ps -o state= -p "$1") != *[RSD]* ]]
}

# Prints the JavaScript expression $1 over the variable `status`, which holds the output of `admin status`.
read_status() {
  node -p "const status = JSON.parse(process.argv[1]); $1" "$("$current" admin status --json --data-dir "$cluster" || true)"
}

# Succeeds if the log of the node $1 matches the pattern $2.
has_logged() {
  grep -Eq "$2" "$(read_node_field "$1" dataDir).log"
}

stop_node() {
  local pid
  pid=$(read_node_field "$1" pid)
  kill -TERM "$pid"
  wait_until has_exited "$pid"
}

# Requires raise-level to fail because of the node $1.
require_refusal() {
  local output
  if output=$("$current" admin raise-level "$level" --data-dir "$cluster" 2>&1) || [[ $output != *"$1 runs release"* ]]; then
    echo "raise-level was not refused because of $1: $output" >&2
    exit 1
  fi
}

start_current_node() {
  "$current" cluster start-node "$1" --data-dir "$cluster"
  wait_until has_response "$1" /readyz '^ready'
  echo "Upgraded $1 after $SECONDS s."
}

upgrade_node() {
  stop_node "$1"
  start_current_node "$1"
}

"$source_directory/scripts/build.sh"
"$earlier" cluster start --detach --no-sample --data-dir "$cluster" --base-port "$BASE_PORT"
"$earlier" admin revoke before-upgrade --data-dir "$cluster"
"$earlier" bench hot-room --data-dir "$cluster" --scale 0.2 --warmup 2s --duration "${LOAD_SECONDS}s" --ignore-timing \
  --seed "$seed" &
bench_pid=$!
wait_until has_response gateway-1 /metrics '^lattice_gateway_submits_total [1-9][0-9]{2}'

earlier_level=$(read_status status.featureLevel)
load_start_seconds=$SECONDS
for node_id in coordinator-{1..3} sequencer-{1..3} gateway-{1..2}; do
  if [[ $node_id == sequencer-1 ]]; then
    level=$(read_status 'Math.max(...status.releases.map((node) => node.maxFeatureLevel))')
  fi
  if [[ $node_id == @(sequencer-3|gateway-2) ]] && ((level > earlier_level)); then
    require_refusal "$node_id"
  fi
  upgrade_node "$node_id"
  "$current" admin revoke "after-$node_id" --data-dir "$cluster"
done
wait_until "$current" admin raise-level "$level" --data-dir "$cluster"
echo "Upgraded to feature level $level under $((SECONDS - load_start_seconds)) s of load."
if ((SECONDS - load_start_seconds > LOAD_SECONDS)); then
  echo "The upgrade outlasted the load of $LOAD_SECONDS s." >&2
  exit 1
fi

wait "$bench_pid"

if ((level > earlier_level)); then
  stop_node sequencer-3
  "$earlier" cluster start-node sequencer-3 --data-dir "$cluster"
  wait_until has_logged sequencer-3 "journal format version=$level|featureLevel=$level, but this release"
  wait_until has_exited "$(read_node_field sequencer-3 pid)"
  start_current_node sequencer-3
  stop_node gateway-2
  "$earlier" cluster start-node gateway-2 --data-dir "$cluster"
  wait_until has_logged sequencer-1 "featureLevel=$level, but the peer supports"
  if has_response gateway-2 /readyz '^ready'; then
    echo "A gateway of $1 became ready at feature level $level." >&2
    exit 1
  fi
  upgrade_node gateway-2
  echo "A sequencer and a gateway of $1 were refused at feature level $level."
fi
"$current" bench same-position --data-dir "$cluster" --rooms 10 --seed "$seed"
wait_until "$current" admin status --data-dir "$cluster"
"$current" admin verify --data-dir "$cluster"
echo "The upgrade from $1 passed in $SECONDS s."
