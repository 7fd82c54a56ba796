#!/usr/bin/env bash
# Usage: rehearse.sh BIN_DIRECTORY OUTPUT_DIRECTORY. Runs a small plan on 12 network namespaces. Needs root.
bin_directory=$1 output_directory=$2
script_directory=$(dirname "$(realpath "$0")")
count=12
python3 "$script_directory/make_instances.py" 200 2 >"$bin_directory/instances.txt"
ip netns add plan-hub && ip -n plan-hub link add bridge type bridge && ip -n plan-hub link set bridge up
for ((index = 0; index < count; ++index)); do
  ip netns add plan-$index
  ip -n plan-hub link add port$index type veth peer name link0 netns plan-$index
  ip -n plan-hub link set port$index master bridge up
  ip -n plan-$index address add 10.213.1$index.1/16 dev link0
  ip -n plan-$index link set link0 up && ip -n plan-$index link set lo up
done
start_time=$(($(date +%s) + 4))
for ((index = 0; index < count; ++index)); do
  ip netns exec plan-$index "$script_directory/run_machine.sh" $start_time $index $count '10.213.1{}.1' \
    "$bin_directory" "$output_directory/logs$index" link0 0.02 &
done
wait
for ((index = 0; index < count; ++index)); do
  mkdir -p "$output_directory/node$index"
  python3 "$script_directory/pack_logs.py" "$output_directory/logs$index" $index "$output_directory/node$index/logs.xz" 60000
  ip netns delete plan-$index
done
ip netns delete plan-hub
