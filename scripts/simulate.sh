#!/usr/bin/env bash
# Runs the deterministic simulator, and first builds it if it is outdated. See docs/contributors/testing.md.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

jar_path=simulation/target/simulation.jar
if [[ ! -e $jar_path || -n $(find pom.xml ./*/pom.xml ./*/src/main -newer "$jar_path" -print -quit) ]]; then
  mvn -B -q -T 1C -Dmaven.test.skip -pl simulation -am package >&2
fi
exec "${JAVA_HOME:+$JAVA_HOME/bin/}java" -XX:+UseParallelGC -jar "$jar_path" "$@"
