#!/usr/bin/env bash
# Sourced by benchmarks. Runs a simulator, a cluster and a load generator on this machine, each on cores of its own.
# The variables below select the layout; the defaults need 32 cores and 70 GiB.
# On a smaller machine, SHARED_CORES is a list such as 0-3 on which all processes run together.

: "${LTQ:=$(dirname "${BASH_SOURCE[0]}")/../bin/ltq}" "${BASE_PORT:=20000}" "${FIRST_CORE:=0}"
: "${CLUSTER_SIZE:=5}" "${NODE_CORES:=4}" "${NODE_HEAP:=10g}" "${NODE_OPTIONS:=}" "${NODE_JAVA_OPTIONS:=}"
: "${SIMULATOR_CORES:=8}" "${SIMULATOR_OPTIONS:=}" "${POD_COUNT:=400000}" "${GENERATOR_CORES:=3}" "${BENCH_OPTIONS:=}"
: "${SIMULATOR_HEAP:=6g}" "${GENERATOR_HEAP:=4g}" "${SHARED_CORES:=}"

next_core=$FIRST_CORE
process_ids=()
node_urls=()
node_process_ids=()
coordinator_port=$((BASE_PORT + 400))
coordinator_metrics_port=$((BASE_PORT + 410))
world_url=http://127.0.0.1:$((BASE_PORT + 500))

# Sets core_list to the next $1 unused cores.
allocate_cores() {
  core_list=${SHARED_CORES:-$next_core-$((next_core + $1 - 1))}
  next_core=$((next_core + $1))
}

join_with_commas() (IFS=, && echo "$*")

format_heap_options() { echo "-Xms$1 -Xmx$1 -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages"; }

# Runs an ltq command on core_list in the background. Usage: start_process NAME JAVA_OPTIONS ARGUMENT...
start_process() {
  LTQ_JAVA_OPTS=$2 taskset -c "$core_list" "$LTQ" "${@:3}" &>"$output_directory/$1.log" &
  process_ids+=($!)
  echo $! >"$output_directory/$1.pid"
}

wait_for_url() { curl --silent --fail --retry 120 --retry-delay 1 --retry-all-errors --output /dev/null "$1"; }

start_simulator() {
  local options
  read -r -a options <<<"$SIMULATOR_OPTIONS"
  allocate_cores "$SIMULATOR_CORES"
  start_process simulator "$(format_heap_options "$SIMULATOR_HEAP") -XX:-UseG1GC -XX:+UseZGC" simulate --pods "$POD_COUNT" \
    --base-port "${world_url##*:}" --origins $((2 * SIMULATOR_CORES)) --output-dir "$output_directory/pods" "${options[@]}"
  wait_for_url "$world_url/world"
}

start_nodes() {
  local index port options origins
  origins=$(sed -n 's/^allow-origin *= *//p' "$output_directory/pods/node.properties")
  read -r -a options <<<"${NODE_OPTIONS//POD_ORIGINS/${origins// /}}"
  for ((index = 0; index < CLUSTER_SIZE; index++)); do
    port=$((BASE_PORT + 10 * index))
    node_urls+=("http://127.0.0.1:$port")
    allocate_cores "$NODE_CORES"
    start_process "node-$index" "$(format_heap_options "$NODE_HEAP") -XX:+UseCompactObjectHeaders $NODE_JAVA_OPTIONS" \
      node --node-id "node-$index" --port "$port" --data-dir "$output_directory/data/node-$index" \
      --coordinators "127.0.0.1:$coordinator_port" --config "$output_directory/pods/node.properties" "${options[@]}"
    node_process_ids+=($!)
  done
}

start_coordinator() {
  local options=(coordinator --data-dir "$output_directory/data/coordinator" --ensemble "127.0.0.1:$coordinator_port")
  taskset -c "$core_list" "$LTQ" "${options[@]}" --bootstrap >/dev/null
  start_process coordinator -Xmx512m "${options[@]}" --metrics-port "$coordinator_metrics_port"
}

# Usage: offer_load NAME RATE:WARMUP_SECONDS:DURATION_SECONDS [BENCH_OPTION...]
offer_load() {
  local rate warmup duration options
  IFS=: read -r rate warmup duration <<<"$2"
  read -r -a options <<<"$BENCH_OPTIONS"
  LTQ_JAVA_OPTS='-Xmx64m -XX:TieredStopAtLevel=1' taskset -c "$core_list" "$LTQ" bench sample --pid-dir "$output_directory" \
    --duration $((warmup + duration + 10)) --output-dir "$output_directory/$1" &
  start_process "$1" "$(format_heap_options "$GENERATOR_HEAP") -XX:-UseG1GC -XX:+UseZGC" bench --world "$world_url" \
    --server "$(join_with_commas "${node_urls[@]}")" --coordinator-metrics "http://127.0.0.1:$coordinator_metrics_port" \
    --rate "$rate" --warmup "$warmup" --duration "$duration" --output-dir "$output_directory/$1" "${options[@]}" "${@:3}"
  mv "$output_directory/$1.pid" "$output_directory/generator.pid"
  # Exit code 3 reports a missed bound, such as the share of busy replies under overload.
  wait $! || [[ $? -eq 3 ]]
  unset 'process_ids[-1]'
  cat "$output_directory/$1/report.txt"
}

# Starts the processes until this script exits. Usage: start_cluster NEW_OUTPUT_DIRECTORY
start_cluster() {
  local generator_core_list url
  output_directory=$1
  "$LTQ" --version
  export LTQ_SKIP_BUILD=1
  mkdir "$output_directory"
  trap 'kill -KILL "${process_ids[@]}"; wait 2>/dev/null; rm -rf "$output_directory/data"' EXIT

  start_simulator
  allocate_cores "$GENERATOR_CORES"
  generator_core_list=$core_list
  start_coordinator
  start_nodes
  for url in "${node_urls[@]}"; do wait_for_url "$url/readyz"; done
  core_list=$generator_core_list
}
