#!/usr/bin/env bash
# Times the main job on 16 workers and checks every answer. Takes about 30 s with 16 cores.
#
#   make build && benchmarks/main_job.sh [BIN_DIRECTORY]
#
# Results of different commits are comparable only while the cases below stay the same. Do not change them.
set -euo pipefail

bin_directory=${1:-$(dirname "$0")/../build/release/bin}
total_ms=0

print_time() {
  printf '%s: %d.%03d s\n' "$1" $(($2 / 1000)) $(($2 % 1000))
}

# run_case NAME NODES WORKERS EXPECTED_ANSWER PROBLEM...
run_case() {
  local name="$1 $2x$3" node_count=$2 worker_count=$3 expected_answer=$4 start_ns document elapsed_ms answer
  shift 4
  start_ns=$(date +%s%N)
  document=$("$bin_directory/lifeline-uts" run --json --nodes "$node_count" --workers "$worker_count" "$@")
  elapsed_ms=$((($(date +%s%N) - start_ns) / 1000000))
  answer=$(python3 -c 'import json, sys
print("{task_count} {max_depth} {checksum}".format(**json.load(sys.stdin)["result"]))' <<<"$document")
  if [[ $answer != "$expected_answer" ]]; then
    echo "$name: task_count, max_depth and checksum are '$answer', expected '$expected_answer'" >&2
    exit 1
  fi
  print_time "$name" "$elapsed_ms"
  total_ms=$((total_ms + elapsed_ms))
}

geometric_flags=(-t 1 -a 3 -b 4 -r 19)
geometric_answer="16922208327 16 df897cccdea7ea05"
binomial_answer="111345631 17844 3ed732af8dd1cfe7"

run_case geometric_depth_16 1 16 "$geometric_answer" "${geometric_flags[@]}" -d 16
run_case geometric_depth_16 4 4 "$geometric_answer" "${geometric_flags[@]}" -d 16
run_case T3L 1 16 "$binomial_answer" --tree T3L
run_case T3L 16 1 "$binomial_answer" --tree T3L
run_case geometric_depth_8_276us 4 4 "257042 8 a41956f3de18c2f1" "${geometric_flags[@]}" -d 8 --task-duration-us 276
print_time total "$total_ms"
