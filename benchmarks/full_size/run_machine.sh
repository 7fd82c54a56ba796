#!/usr/bin/env bash
# Usage: run_machine.sh START_TIME INDEX COUNT HOST_PATTERN BIN_DIRECTORY OUTPUT_DIRECTORY INTERFACE [WORK_FACTOR]
# Runs one machine's share of the plan that PLAN_SCRIPT prints. Beside the programs, BIN_DIRECTORY needs a `token`,
# and `instances.txt` from make_instances.py.
start_time=$1 index=$2 count=$3 host_pattern=$4 bin_directory=$5 output_directory=$6 interface=$7
script_directory=$(dirname "$(realpath "$0")")
plan=$output_directory/plan.toml
mkdir -p "$output_directory"
python3 "$script_directory/${PLAN_SCRIPT:-make_full_plan.py}" "$count" "${8:-1}" >"$plan"
echo "$start_time" >"$output_directory/start_time"
# The speed of this machine.
"$bin_directory/lifeline-uts" sequential --tree T1L --json >"$output_directory/control"
end_s=$(sed -n 's/^# The plan ends after \([0-9]*\) s.$/\1/p' "$plan")
"$bin_directory/sample-machine" "$output_directory/samples" $((start_time - $(date +%s) + end_s)) "$interface" &
python3 "$script_directory/../elasticity/run_plan.py" "$plan" --host-pattern "$host_pattern" --machine-index "$index" \
  --start-time "$start_time" --token-file "$bin_directory/token" --bin-directory "$bin_directory" \
  --output-directory "$output_directory/runs" >"$output_directory/run_plan.log" 2>&1
wait
touch "$output_directory/done"
