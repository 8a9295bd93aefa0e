#!/usr/bin/env bash
# Runs Lattice and the best peer of each scenario in the peer-bench harness, on the same server cores.
set -euo pipefail

usage="Usage: $0 HARNESS_DIRECTORY OUTPUT_DIRECTORY [SCENARIO...]
Scenarios: hot-room largest-room many-documents idle-connections reconnect (default: all)
README.md beside this script lists the environment variables."
all_scenarios=(hot-room largest-room many-documents idle-connections reconnect)

if (($# < 2)) || [[ ! -f $1/bench.js ]]; then
  echo "$usage" >&2
  exit 2
fi
scenarios=("${@:3}")
((${#scenarios[@]} > 0)) || scenarios=("${all_scenarios[@]}")
for scenario in "${scenarios[@]}"; do
  if [[ " ${all_scenarios[*]} " != *" $scenario "* ]]; then
    printf 'Unknown scenario "%s"\n%s\n' "$scenario" "$usage" >&2
    exit 2
  fi
done

adapter_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
mkdir -p "$2/harness"
output_directory=$(readlink -f "$2")
cp -R "$1/." "$output_directory/harness"
chmod -R u+w "$output_directory/harness"
npm --prefix "$output_directory/harness" ci --loglevel error
# Builds the jar and the SDK now, instead of on the server cores during the first run.
"$adapter_directory/../../lattice" --help >/dev/null

lattice=(--adapter "$adapter_directory/lattice.js")
for option in ${LATTICE_OPTIONS:-}; do
  lattice+=(--option "$option")
done

# Arguments: scenario, loads, and the harness's adapter flags. A run that cannot finish is recorded as a failure.
run_harness() {
  node "$output_directory/harness/bench.js" --scenario "$1" --loads "${LOADS:-$2}" "${@:3}" --stop-on-failure \
    --server-cores "${SERVER_CORES:-0-3}" --driver-cores "${DRIVER_CORES:-4-17}" --repeat-count "${REPEAT_COUNT:-3}" \
    --warmup-seconds "${WARMUP_SECONDS:-5}" --measurement-seconds "${MEASUREMENT_SECONDS:-10}" \
    --output-directory "$output_directory" || echo "A run of $1 did not finish; see $output_directory/logs" >&2
}

for scenario in "${scenarios[@]}"; do
  case $scenario in
    hot-room)
      run_harness hot-room 300 --adapter hocuspocus --option flushDelay=20
      run_harness hot-room 300 --adapter hocuspocus --option flushDelay=50
      run_harness hot-room 300 "${lattice[@]}"
      ;;
    largest-room)
      run_harness hot-room 400,500,600 --adapter hocuspocus --option flushDelay=50
      run_harness hot-room 1200,1500 "${lattice[@]}"
      ;;
    many-documents)
      run_harness many-documents 20000,24000,30000,36000 --adapter y-websocket
      run_harness many-documents 40000,45000 "${lattice[@]}"
      run_harness many-documents 50000,60000 "${lattice[@]}" --option jitWarmup=10s
      ;;
    idle-connections)
      run_harness idle-connections 10002 --adapter sharedb-memory
      run_harness idle-connections 10002 "${lattice[@]}"
      ;;
    reconnect)
      run_harness reconnect 10002 --adapter y-websocket
      run_harness reconnect 10002 "${lattice[@]}"
      ;;
  esac
done

node "$adapter_directory/summarize.js" "$output_directory/results.jsonl"
