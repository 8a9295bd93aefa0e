#!/usr/bin/env bash
# Builds a release, writes documents with it, and stores its data directories, a backup, an archive and its responses as
# cli/src/test/resources/releases/COMMIT.zip, which ReleaseFixtureTest opens. Never replace a fixture to make a test pass.
set -euo pipefail

if (($# != 1)); then
  echo "Usage: scripts/write-fixture.sh COMMIT" >&2
  exit 2
fi
source_directory=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
# shellcheck source=scripts/releases.sh
source "$source_directory/scripts/releases.sh"
readonly fixture=$source_directory/cli/src/test/resources/releases/$1.zip
readonly KEYSTROKE_COUNT=1200

work_directory=$(mktemp -d)
cd "$work_directory"
lattice=$(build_release "$1")
trap 'jobs -p | xargs -r kill; "$lattice" cluster stop --data-dir "$work_directory/cluster"; rm -rf "$work_directory"' EXIT
reserve_ports

# Usage: send_body USER METHOD PATH CONTENT_TYPE <BODY. PATH is below /v1/documents.
send_body() {
  curl --silent --show-error --fail-with-body --output response.json --request "$2" --data-binary @- \
    --header "Authorization: Bearer ${tokens[$1]}" --header "Content-Type: $4" \
    "http://127.0.0.1:$BASE_PORT/v1/documents/$3" || { cat response.json >&2 && exit 1; }
}

# Usage: send_request USER METHOD PATH [JSON]
send_request() {
  printf %s "${4:-}" | send_body "$1" "$2" "$3" application/json
}

# Usage: submit_edit USER DOCUMENT CLIENT_SEQ BASE_SEQ OPERATIONS [FIELDS]
submit_edit() {
  send_request "$1" POST "$2/edits" "{${6:+$6,}\"clientId\":\"$1\",\"clientSeq\":$3,\"baseSeq\":$4,\"delta\":{\"ops\":$5}}"
}

# Prints the field $1 of the last response.
read_field() {
  node -p "require('./response.json').$1"
}

# Waits until the archive has every edit so far.
wait_until_archived() {
  sleep 5
  until "$lattice" admin status --json --data-dir cluster >response.json &&
    [[ $(read_field 'archives.some(({ problem, lagSeconds }) => !problem && lagSeconds < 5)') == true ]]; do
    sleep 1
  done
}

# Appends the response to each path to responses.jsonl, unless the release lacks that route.
record_responses() {
  local path status
  for path in "$@"; do
    status=$(curl --silent --show-error --output response.json --write-out '%{http_code}' \
      --header "Authorization: Bearer ${tokens[alice]}" "http://127.0.0.1:$BASE_PORT/v1/documents/$path")
    [[ $status == 404 ]] || echo "{\"path\":\"$path\",\"status\":$status,\"body\":$(<response.json)}" >>cluster/responses.jsonl
  done
}

# Prints $2 numbered copies of the word $1.
repeat_word() {
  seq "$2" | awk -v word="$1" '{ printf "%s %d of the Agreement shall survive its termination. ", word, $1 % 97 }'
}

"$lattice" cluster start --detach --no-sample --coordinators 1 --data-dir cluster --base-port "$BASE_PORT"
declare -A tokens
for user in alice bob; do
  tokens[$user]=$("$lattice" token --data-dir cluster --user "$user" --name "${user^} Ødegård" --document '*' --role admin --history)
done
tokens[carol]=$("$lattice" token --data-dir cluster --user carol --side buyer --document '*' --role commenter)

send_request alice PUT contract '{"text":"Terms\nPay 100 €\nDeliver §1 😀\nSee the annex"}'
submit_edit alice contract 1 1 '[{"retain":5},{"retain":1,"attributes":{"block":"h1"}},{"retain":3,"attributes":{"bold":true}}]'
submit_edit bob contract 1 2 '[{"retain":15},{"retain":1,"attributes":{"block":"ordered"}},{"retain":13},
  {"retain":1,"attributes":{"block":"ordered","indent":1}},{"retain":8},{"retain":5,"attributes":{"link":"https://example.com/a"}}]'
send_request alice PUT contract/versions/3/name '{"name":"First draft"}'
submit_edit bob contract 2 3 '[{"retain":10},{"insert":"250","attributes":{"italic":true}},{"delete":3}]'
send_request alice POST contract/restore '{"seq":3,"baseSeq":4}'

# The archive's base copies have the first document, and its log has the others.
"$lattice" archiver --coordinators "127.0.0.1:$((BASE_PORT + 80))" --destination cluster/archive \
  --monitoring-port $((BASE_PORT + 190)) >archiver.log 2>&1 &
archiver_pid=$!
wait_until_archived

send_request alice PUT typed
for ((index = 1; index <= KEYSTROKE_COUNT; index++)); do
  submit_edit alice typed "$index" "$index" "[{\"insert\":\"$((index % 10))\"}]"
done

send_request alice PUT large "{\"text\":\"$(repeat_word Clause 20000)\"}"
submit_edit bob large 1 1 "[{\"retain\":500000},{\"insert\":\"$(repeat_word Annex 12000)\"},{\"delete\":1000}]"

send_request alice PUT conflict '{"text":"Pay 250 now"}'
submit_edit alice conflict 1 1 '[{"retain":4},{"insert":"300"},{"delete":3}]'
submit_edit bob conflict 1 1 '[{"retain":4},{"insert":"475"},{"delete":3}]'

send_request alice PUT dismissed '{"text":"Within 30 days"}'
submit_edit alice dismissed 1 1 '[{"retain":7},{"insert":"45"},{"delete":2}]'
submit_edit bob dismissed 1 1 '[{"retain":7},{"insert":"60"},{"delete":2}]'
send_request alice GET dismissed/conflicts
send_request alice DELETE "dismissed/conflicts/$(read_field 'conflicts[0].id')?seq=3"

send_body alice PUT negotiated application/vnd.openxmlformats-officedocument.wordprocessingml.document \
  <"$source_directory/cli/src/test/resources/releases/negotiated.docx"
submit_edit bob negotiated 1 1 '[{"retain":6},{"insert":"and purpose "}]' '"suggest":true'
send_request alice POST negotiated/comments '{"seq":2,"start":0,"end":5,"text":"Too broad?"}'
thread_id=$(read_field id)
send_request bob POST "negotiated/comments/$thread_id/replies" '{"text":"It is standard."}'
send_request alice PUT "negotiated/comments/$thread_id/resolution"
send_request carol POST negotiated/comments '{"seq":2,"start":6,"end":9,"text":"Concede this last.","private":true}'
submit_edit alice negotiated 1 2 '[{"insert":"General "}]'
send_request alice PUT negotiated/hold

send_request alice PUT frozen '{"text":"Signed"}'
send_request alice POST frozen/freeze '{"seq":1}'
send_request alice PUT deleted '{"text":"Withdrawn"}'
send_request alice DELETE deleted
"$lattice" admin revoke former --data-dir cluster
"$lattice" admin revoke guest contract --data-dir cluster

record_responses contract 'contract?seq='{1..4} contract/{edits,versions,authors} 'contract/redline?from=1&to=4' \
  typed 'typed?seq='{2,600,1100} 'typed/edits?after=990&limit=20' large 'large?seq=1' \
  conflict conflict/conflicts frozen frozen/freeze deleted dismissed dismissed/conflicts \
  negotiated negotiated/{edits,suggestions,comments,hold}
wait_until_archived
kill "$archiver_pid"
wait "$archiver_pid" || true
"$lattice" admin backup cluster/backup --data-dir cluster

# A restart moves all of that to the store's files. A crash then leaves one more document in the journals alone.
"$lattice" cluster stop --data-dir cluster
"$lattice" cluster start --detach --no-sample --data-dir cluster
send_request alice PUT journaled '{"text":"Not yet applied"}'
node -e 'for (const { pid } of require("./cluster/cluster.json").nodes) process.kill(pid, "SIGKILL")'
sleep 1

# RocksDB's diagnostic logs and native library are not data.
find cluster \( -name 'LOG*' -o -name 'librocksdbjni*' \) -delete
mkdir -p "$(dirname "$fixture")"
(cd cluster && jar --create --no-manifest --file "$fixture" created backup archive responses.jsonl coordinator-1 sequencer-[1-3])
