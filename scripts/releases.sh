#!/usr/bin/env bash
# Functions for the scripts that start a release. They set `source_directory` to the checkout.

# Builds the commit $1 in target/releases unless it is there, and prints the path of its launcher.
build_release() {
  local directory=${source_directory:?}/target/releases/$1
  if [[ ! -d $directory ]]; then
    mkdir -p "$directory.partial"
    git -C "$source_directory" archive "$1" | tar -x -C "$directory.partial" || return
    mv "$directory.partial" "$directory"
  fi
  "$directory/scripts/build.sh" >&2 && echo "$directory/lattice"
}

# Sets BASE_PORT to the first of 200 ports, which are reserved until this shell exits.
reserve_ports() {
  local module=$source_directory/conformance/dist/src/cluster/port-range.js
  [[ -f $module ]] || "$source_directory/conformance/run.sh" --help >/dev/null
  # shellcheck disable=SC2034 # The caller reads BASE_PORT.
  read -r BASE_PORT < <(exec node --input-type=module -e '
    const { reservePortRange } = await import(process.argv[1]);
    const shellPid = process.ppid;
    console.log(String(await reservePortRange()));
    setInterval(() => process.ppid === shellPid || process.exit(), 500);
  ' "$module")
}
