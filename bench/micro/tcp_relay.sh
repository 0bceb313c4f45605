#!/bin/bash
# Usage: tcp_relay.sh PROGRAM CONNECTION_COUNT RECORD_SIZE RECORD_COUNT [QDISC...]
# Runs a source, a head and a leaf in three new network namespaces, which needs root. QDISC, such as
# `tbf rate 80mbit burst 80k latency 20ms`, shapes each direction of both links. CORES_PER_NODE defaults to 4, and the
# nodes get consecutive CPUs from FIRST_CPU on.
set -euo pipefail
program=$1 arguments=("$2" "$3" "$4") qdisc=("${@:5}")
prefix=tcp-relay-$$ core_count=${CORES_PER_NODE:-4}
roles=(source head leaf)
trap 'for index in 0 1 2; do ip netns delete "$prefix-$index"; done' EXIT

for index in 0 1 2; do ip netns add "$prefix-$index"; done
configure_interface() {
  ip -n "$prefix-$1" address add "10.201.0.$(($1 + 1))" peer "10.201.0.$(($2 + 1))" dev "to$2"
  ip -n "$prefix-$1" link set "to$2" up
  ((${#qdisc[@]} == 0)) || tc -n "$prefix-$1" qdisc add dev "to$2" root "${qdisc[@]}"
}
for index in 0 1; do
  ip -n "$prefix-$index" link add "to$((index + 1))" type veth peer name "to$index" netns "$prefix-$((index + 1))"
  configure_interface "$index" $((index + 1))
  configure_interface $((index + 1)) "$index"
done

upstream=-
for index in 0 1 2; do
  first_cpu=$((${FIRST_CPU:-0} + index * core_count))
  ip netns exec "$prefix-$index" taskset -c "$first_cpu-$((first_cpu + core_count - 1))" \
    timeout 120 "$program" "10.201.0.$((index + 1))" "$upstream" "${arguments[@]}" $((index < 2)) |
    sed "s/^/${roles[index]}: /" &
  upstream=10.201.0.$((index + 1))
  ((index == 2)) || until ss -N "$prefix-$index" -Hlt | grep -q .; do sleep 0.05; done
done
wait
