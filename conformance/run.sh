#!/usr/bin/env bash
# Builds Lattice and the conformance test, then runs the test. `run.sh --help` lists the options.
set -euo pipefail
directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")

"$directory/../scripts/build.sh"
if [[ $directory/package-lock.json -nt $directory/node_modules/.package-lock.json ]]; then
  npm --prefix "$directory" --silent ci
fi
npm --prefix "$directory" --silent run build

# With --namespaces, the test gets a network namespace of its own, and so cannot change this machine's network.
launcher=()
if [[ " $* " == *" --namespaces "* ]]; then
  launcher=(unshare --net)
fi
exec ${launcher[@]+"${launcher[@]}"} node "$directory/dist/src/main.js" "$@"
