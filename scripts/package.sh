#!/usr/bin/env bash
# Writes the release archive and the npm tarballs of the SDK and the editor to the directory $1 (default: dist).
set -euo pipefail
mkdir -p "${1:-dist}"
output_directory=$(realpath "${1:-dist}")
cd "$(dirname "${BASH_SOURCE[0]}")/.."

release_name=$(./lattice --version | sed 's/ /-/; s/+.*//')
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir "$staging_directory/$release_name"
cp -R lattice conf lib deploy docs README.md CHANGELOG.md "$staging_directory/$release_name"
rm -f "$staging_directory/$release_name/lib/lattice.aot"
tar -czf "$output_directory/$release_name.tar.gz" -C "$staging_directory" "$release_name"
# ./lattice has built the SDK above.
npm --prefix web run --silent build:library --workspace editor
npm --prefix web pack --silent --ignore-scripts --workspaces --pack-destination "$output_directory" >/dev/null
ls "$output_directory"/*gz
