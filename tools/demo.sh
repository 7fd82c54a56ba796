#!/usr/bin/env bash
# Runs a UTS search on a local cluster in which nodes join, leave and crash, and verifies the result.
set -euo pipefail
export LC_ALL=C

bin_directory=${LIFELINE_BIN_DIR:-$(dirname "$0")/../build/release/bin}
work_directory=$(mktemp -d)
launcher_pid=
trap '[[ -z $launcher_pid ]] || kill -KILL "$launcher_pid" 2>/dev/null; rm -rf "$work_directory"' EXIT

# Geometric trees (-t 1 -a 3 -b 4 -r 19) by depth: task count and checksum. Each is four times the previous one.
task_counts=([10]=4130071 [13]=264459392 [14]=1057675516 [15]=4230646601 [16]=16922208327 [17]=67688164184
  [18]=270751679750)
checksums=([10]=1b0607dd20722ac1 [13]=c420354cf1582b4c [14]=cec0f19586bb0bf4 [15]=431b555e0346c0f2
  [16]=df897cccdea7ea05 [17]=a186196ef18f3428 [18]=e7ac552fcad9a633)
tree_flags=(-t 1 -a 3 -b 4 -r 19)
min_duration_ms=6000
node_count=4
worker_count=$((($(nproc) + node_count - 1) / node_count))
cluster_flags=(--nodes "$node_count" --workers "$worker_count")

get_time_ms() { date +%s%3N; }
get_result_field() { sed -n "s/^$1: //p" "$work_directory/result"; }
count_process_events() { grep -c "\"event\":\"$1\"" "$work_directory/job/processes.jsonl" || true; }

echo "Measuring this machine, to choose the size of the tree."
for depth in "${!task_counts[@]}"; do
  start_time_ms=$(get_time_ms)
  "$bin_directory/lifeline-uts" run "${cluster_flags[@]}" "${tree_flags[@]}" -d "$depth" >/dev/null
  elapsed_ms=$(($(get_time_ms) - start_time_ms))
  tasks_per_ms=$((task_counts[depth] / elapsed_ms))
  ((elapsed_ms < 400)) || break
done
for depth in "${!task_counts[@]}"; do
  duration_ms=$((task_counts[depth] / tasks_per_ms))
  ((duration_ms < min_duration_ms)) || break
done

# The cap keeps the whole schedule inside the run if the estimate is too high.
step_ms=$((duration_ms < 7000 ? duration_ms / 10 : 700))
cat >"$work_directory/schedule" <<SCHEDULE
$((step_ms * 1))ms join 3
$((step_ms * 2))ms leave 2 oldest
$((step_ms * 3))ms crash 1 random
$((step_ms * 4))ms join 2
$((step_ms * 5))ms crash coordinator
$((step_ms * 6))ms leave 1 random
SCHEDULE

echo
echo "Searching a tree of ${task_counts[depth]} tasks on $node_count nodes with --workers $worker_count."
echo "This takes about $((duration_ms / 1000)) s. The schedule is:"
sed 's/^/  /' "$work_directory/schedule"
echo
# The pipes make both programs print plain lines, also on a terminal.
"$bin_directory/lifeline-uts" run "${cluster_flags[@]}" --schedule "$work_directory/schedule" \
  --job-dir "$work_directory/job" "${tree_flags[@]}" -d "$depth" >"$work_directory/result" 2> >(cat >&2) &
launcher_pid=$!
"$bin_directory/lifeline" status --watch --job-dir "$work_directory/job" | sed -u 's/^/  /'
wait "$launcher_pid"
launcher_pid=

echo
cat "$work_directory/result"
echo
echo "$(($(count_process_events start) - node_count)) nodes joined, $(count_process_events leave) left" \
  "and $(count_process_events crash) crashed."
if [[ $(get_result_field task_count) != "${task_counts[depth]}" ||
  $(get_result_field checksum) != "${checksums[depth]}" ]]; then
  echo "WRONG RESULT: expected task_count ${task_counts[depth]} and checksum ${checksums[depth]}" >&2
  exit 1
fi
echo "Verified: task_count and checksum equal the known values for this tree."
