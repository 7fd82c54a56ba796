#!/usr/bin/env bash
# Times the main job on 16 workers and checks every answer. Takes about 45 s with 16 cores.
#
#   make build && benchmarks/main_job.sh [BIN_DIRECTORY]
#
# Results of different commits are comparable only while the cases below stay the same. Do not change them.
# `total` covers the cases that every commit since the tag `baseline` can run.
set -euo pipefail

bin_directory=${1:-$(dirname "$0")/../build/release/bin}
total_ms=0

print_time() {
  printf '%s: %d.%03d s\n' "$1" $(($2 / 1000)) $(($2 % 1000))
}

# run_case NAME NODES WORKERS PROGRAM ANSWER_FORMAT EXPECTED_ANSWER PROBLEM...
# ANSWER_FORMAT is a Python format string, whose argument 0 is the result.
run_case() {
  local name="$1 $2x$3" node_count=$2 worker_count=$3 program=$bin_directory/$4 answer_format=$5 expected_answer=$6
  local start_ns document elapsed_ms answer
  shift 6
  start_ns=$(date +%s%N)
  document=$("$program" run --json --nodes "$node_count" --workers "$worker_count" "$@")
  elapsed_ms=$((($(date +%s%N) - start_ns) / 1000000))
  answer=$(python3 -c 'import json, sys
print(sys.argv[1].format(json.load(sys.stdin)["result"]))' "$answer_format" <<<"$document")
  if [[ $answer != "$expected_answer" ]]; then
    echo "$name: the answer '$answer_format' is '$answer', expected '$expected_answer'" >&2
    exit 1
  fi
  print_time "$name" "$elapsed_ms"
  total_ms=$((total_ms + elapsed_ms))
}

# Like run_case, for a PROGRAM that an older commit lacks.
run_optional_case() {
  if [[ -x $bin_directory/$4 ]]; then
    run_case "$@"
  else
    echo "$1 $2x$3: skipped, because $bin_directory has no $4"
  fi
}

uts=(lifeline-uts '{0[task_count]} {0[max_depth]} {0[checksum]}')
geometric_flags=(-t 1 -a 3 -b 4 -r 19)
geometric_answer="16922208327 16 df897cccdea7ea05"
binomial_answer="111345631 17844 3ed732af8dd1cfe7"

run_case geometric_depth_16 1 16 "${uts[@]}" "$geometric_answer" "${geometric_flags[@]}" -d 16
run_case geometric_depth_16 4 4 "${uts[@]}" "$geometric_answer" "${geometric_flags[@]}" -d 16
run_case T3L 1 16 "${uts[@]}" "$binomial_answer" --tree T3L
run_case T3L 16 1 "${uts[@]}" "$binomial_answer" --tree T3L
run_case geometric_depth_8_276us 4 4 "${uts[@]}" "257042 8 a41956f3de18c2f1" "${geometric_flags[@]}" -d 8 \
  --task-duration-us 276
baseline_total_ms=$total_ms

run_case deep_tree_15us 16 1 "${uts[@]}" "4112897 1572 30cc16e1abec82e3" --tree T3 --task-duration-us 15
# 12! / 2 positions.
run_optional_case table_search 4 4 sliding_puzzle '{0}' 239500800 3 4
# The program fails unless the record and the result of each round are exact.
run_optional_case many_rounds 4 4 round-search '{0[round_count]}' 500 --round-count 500 --task-count 1000 \
  --task-duration-us 20
print_time total "$baseline_total_ms"
