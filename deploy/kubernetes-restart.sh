#!/usr/bin/env bash
# Restarts every pod of kubernetes.yaml on its current template: coordinators, sequencers, then gateways. Each restart
# waits until all pods of its role are ready, so it never takes a second replica away.
set -euo pipefail

for role in coordinator sequencer gateway; do
  pod_count=$(kubectl get statefulset "lattice-$role" --output 'jsonpath={.spec.replicas}')
  pods=()
  for ((index = 0; index < pod_count; index++)); do
    pods+=("pod/lattice-$role-$index")
  done
  for pod in "${pods[@]}"; do
    kubectl wait --for condition=Ready --timeout 30m "${pods[@]}"
    kubectl delete "$pod"
    kubectl wait --for create --timeout 5m "$pod"
  done
  kubectl wait --for condition=Ready --timeout 30m "${pods[@]}"
done
