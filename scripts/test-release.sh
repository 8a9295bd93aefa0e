#!/usr/bin/env bash
# Installs the release archive outside the checkout, deploys it on loopback as docs/operators/runbook.md describes, with mutual
# TLS and behind nginx, and runs a hot room through it while a gateway restarts.
set -euo pipefail

source_directory=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
# shellcheck source=scripts/releases.sh
source "$source_directory/scripts/releases.sh"
reserve_ports
readonly PROXY_PORT=$((BASE_PORT + 99))
readonly MONITORING_PORT_OFFSET=100
readonly TIMEOUT_SECONDS=120

work_directory=$(mktemp -d)
cd "$work_directory"

clean_up() {
  local exit_code=$?
  for pid in $(jobs -p); do
    kill -KILL "$pid" 2>/dev/null || true
  done
  # shellcheck disable=SC2046 # A plain `wait` would also wait for the holder of the ports.
  [[ -z $(jobs -p) ]] || wait $(jobs -p) 2>/dev/null || true
  if ((exit_code == 0)); then
    rm -rf "$work_directory"
  else
    tail -n 15 ./*.log >&2
    echo "The release test failed. Logs and data are in $work_directory" >&2
  fi
}
trap clean_up EXIT

# Usage: start_node ROLE PORT [OPTION...]
start_node() {
  LATTICE_MONITORING_PORT=$(($2 + MONITORING_PORT_OFFSET)) lattice "$1" "${@:3}" >>"$1-$2.log" 2>&1 &
}

# Usage: start_sequencer PORT [OPTION...]
start_sequencer() {
  start_node sequencer "$1" --port "$1" --id "sequencer-$1" --advertise "sequencer-$1" --zone "zone-$1" \
    --data-dir "data/$1" "${@:2}"
}

start_gateway() {
  start_node gateway "$1" --port "$1" --id "gateway-$1"
}

# Usage: wait_for_response PORT PATH PATTERN [HOST]. Waits until the node's monitoring port returns a matching line.
wait_for_response() {
  local deadline=$((SECONDS + TIMEOUT_SECONDS))
  until grep -qE "$3" <<<"$(curl --silent --max-time 5 "http://${4:-127.0.0.1}:$(($1 + MONITORING_PORT_OFFSET))$2")"; do
    if ((SECONDS > deadline)); then
      echo "$2 of the node on port=$1 did not match '$3' within $TIMEOUT_SECONDS s" >&2
      return 1
    fi
    sleep 0.2
  done
}

"$source_directory/scripts/package.sh" archives
mkdir release
tar -xzf archives/lattice-[0-9]*.tar.gz -C release --strip-components 1
PATH=$work_directory/release:$PATH
# The jar, its archive, the SDK and the editor share one version.
version=$(lattice --version | sed -E 's/^lattice ([0-9.]+)(\+[0-9a-f]+(-dirty)?)?$/\1/')
ls "archives/lattice-$version.tar.gz" "archives/lattice-docs-client-$version.tgz"
tar -tzf "archives/lattice-docs-editor-$version.tgz" package/lib/index.js package/src/styles/panels.css

coordinator_ports=($((BASE_PORT + 20)) $((BASE_PORT + 24)) $((BASE_PORT + 28)))
sequencer_ports=($((BASE_PORT + 10)) $((BASE_PORT + 11)) $((BASE_PORT + 12)))
gateway_ports=("$BASE_PORT" $((BASE_PORT + 1)))
# All nodes share this machine, so their warm-ups would only compete.
export LATTICE_JIT_WARMUP=0s
export LATTICE_CREDENTIALS=$work_directory/credentials LATTICE_JWT_SECRET_FILE=$work_directory/jwt-secret
LATTICE_COORDINATORS=$(printf '127.0.0.1:%d\n' "${coordinator_ports[@]}" | paste -sd, -)
export LATTICE_COORDINATORS
lattice credentials "$LATTICE_CREDENTIALS"
head -c 32 /dev/urandom | base64 >"$LATTICE_JWT_SECRET_FILE"

for port in "${coordinator_ports[@]}"; do
  start_node coordinator "$port" --address "127.0.0.1:$port" --data-dir "data/$port"
done
printf '127.0.0.1 localhost %s\n' "$HOSTNAME" >hosts
printf '127.0.0.1 sequencer-%d\n' "${sequencer_ports[@]}" >>hosts
export LATTICE_JAVA_OPTS="-XX:MaxRAM=3g -Djdk.net.hosts.file=$work_directory/hosts"
for port in "${sequencer_ports[@]}"; do
  start_sequencer "$port"
done
moved_pid=$!
lattice admin init --shards 16

export LATTICE_SEQUENCERS=127.0.0.1:${sequencer_ports[0]}
start_gateway "${gateway_ports[0]}"
restarted_pid=$!
start_gateway "${gateway_ports[1]}"
for port in "${coordinator_ports[@]}" "${sequencer_ports[@]}" "${gateway_ports[@]}"; do
  wait_for_response "$port" /readyz '^ready'
done

sed -e "s/:8080/:${gateway_ports[0]}/" -e "s/:8081/:${gateway_ports[1]}/" -e "s/:8000;/:$PROXY_PORT;/" \
  release/deploy/nginx.conf >lattice.conf
cat >nginx.conf <<END
daemon off;
master_process off;
pid nginx.pid;
events {}
http {
  access_log off;
  $(printf '%s_temp_path nginx-temp;\n' client_body proxy fastcgi uwsgi scgi)
  include lattice.conf;
}
END
nginx -p "$work_directory" -c nginx.conf -e nginx.log &
curl --silent --show-error --fail --retry 10 --retry-connrefused --output editor.html "http://127.0.0.1:$PROXY_PORT/"
grep -q '<script' editor.html

lattice bench hot-room --urls "http://127.0.0.1:$PROXY_PORT" --scale 0.2 --warmup 2s --duration 15s --ignore-timing \
  --seed $((1 + ${LATTICE_TEST_SEED:-0})) &
bench_pid=$!
wait_for_response "${gateway_ports[0]}" /metrics '^lattice_gateway_submits_total [1-9][0-9]{2}'
kill -TERM "$restarted_pid"
wait "$restarted_pid"
start_gateway "${gateway_ports[0]}"
wait_for_response "${gateway_ports[1]}" /metrics '^lattice_gateway_resumes_total [1-9]'
wait_for_response "${gateway_ports[0]}" /readyz '^ready'
wait "$bench_pid"

# A sequencer on a new IP address is ready only once its name leads the others there.
moved_port=${sequencer_ports[2]}
kill -TERM "$moved_pid"
wait "$moved_pid"
start_sequencer "$moved_port" --bind 127.0.0.2
wait_for_response "$moved_port" /metrics '^lattice_log_journal_sync_seconds_count [1-9][0-9]' 127.0.0.2
if curl --silent --fail "http://127.0.0.2:$((moved_port + MONITORING_PORT_OFFSET))/readyz"; then
  echo "The sequencer on port=$moved_port is ready, although no peer can reach it" >&2
  exit 1
fi
sed -i "s/.* sequencer-$moved_port/127.0.0.2 sequencer-$moved_port/" hosts
rename_seconds=$SECONDS
wait_for_response "$moved_port" /readyz '^ready' 127.0.0.2
if ((SECONDS - rename_seconds > 10)); then
  echo "The peers took $((SECONDS - rename_seconds)) s to find the new address" >&2
  exit 1
fi

lattice admin backup backup
lattice admin verify
echo "The release passed in $SECONDS s."
