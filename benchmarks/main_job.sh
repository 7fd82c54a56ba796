#!/usr/bin/env bash
# Times the main job on 16 workers and checks every answer. Takes about 45 s with 16 cores.
#
#   make build && benchmarks/main_job.sh [BIN_DIRECTORY [EARLIER_BIN_DIRECTORY]]
#
# With an earlier build, each case runs on both in turn, and prints the ratio of the times. Above 1 is slower.
# Results of different commits are comparable only while the cases below stay the same. Do not change them.
# `total` covers the cases that every commit since the tag `baseline` can run.
set -euo pipefail

bin_directory=${1:-$(dirname "$0")/../build/release/bin}
earlier_bin_directory=${2:-}
total_ms=0
earlier_total_ms=0

format_thousandths() {
  printf '%d.%03d' $(($1 / 1000)) $(($1 % 1000))
}

# print_time NAME MILLISECONDS EARLIER_MILLISECONDS; the last is 0 without an earlier build.
print_time() {
  local comparison=""
  if (($3 > 0)); then
    comparison=", earlier $(format_thousandths "$3") s, ratio $(format_thousandths $((1000 * $2 / $3)))"
  fi
  echo "$1: $(format_thousandths "$2") s$comparison"
}

# measure_ms BIN_DIRECTORY NAME NODES WORKERS PROGRAM ANSWER_FORMAT EXPECTED_ANSWER PROBLEM...
# ANSWER_FORMAT is a Python format string, whose argument 0 is the result.
measure_ms() {
  local name=$2 node_count=$3 worker_count=$4 program=$1/$5 answer_format=$6 expected_answer=$7
  local start_ns document elapsed_ms answer
  shift 7
  start_ns=$(date +%s%N)
  document=$("$program" run --json --nodes "$node_count" --workers "$worker_count" "$@") || return
  elapsed_ms=$((($(date +%s%N) - start_ns) / 1000000))
  answer=$(python3 -c 'import json, sys
print(sys.argv[1].format(json.load(sys.stdin)["result"]))' "$answer_format" <<<"$document")
  if [[ $answer != "$expected_answer" ]]; then
    echo "$name: the answer '$answer_format' of $program is '$answer', expected '$expected_answer'" >&2
    return 1
  fi
  echo "$elapsed_ms"
}

# Takes the arguments of measure_ms after BIN_DIRECTORY. The earlier build may lack PROGRAM.
run_case() {
  local elapsed_ms earlier_ms=0
  if [[ -n $earlier_bin_directory && -x $earlier_bin_directory/$4 ]]; then
    earlier_ms=$(measure_ms "$earlier_bin_directory" "$@")
  fi
  elapsed_ms=$(measure_ms "$bin_directory" "$@")
  print_time "$1 $2x$3" "$elapsed_ms" "$earlier_ms"
  total_ms=$((total_ms + elapsed_ms))
  earlier_total_ms=$((earlier_total_ms + earlier_ms))
}

# Like run_case, for a PROGRAM that an older commit lacks.
run_optional_case() {
  if [[ -x $bin_directory/$4 ]]; then
    run_case "$@"
  else
    echo "$1 $2x$3: skipped, because $bin_directory has no $4"
  fi
}

if [[ -n $earlier_bin_directory && ! -x $earlier_bin_directory/lifeline-uts ]]; then
  echo "EARLIER_BIN_DIRECTORY '$earlier_bin_directory' has no lifeline-uts" >&2
  exit 2
fi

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
baseline_totals=("$total_ms" "$earlier_total_ms")

run_case deep_tree_15us 16 1 "${uts[@]}" "4112897 1572 30cc16e1abec82e3" --tree T3 --task-duration-us 15
# 12! / 2 positions.
run_optional_case table_search 4 4 sliding_puzzle '{0}' 239500800 3 4
# The program fails unless the record and the result of each round are exact.
run_optional_case many_rounds 4 4 round-search '{0[round_count]}' 500 --round-count 500 --task-count 1000 \
  --task-duration-us 20
run_optional_case branch_and_bound 4 4 golomb_ruler '{0[optimum]}' 85 12
print_time total "${baseline_totals[@]}"
