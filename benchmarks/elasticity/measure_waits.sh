#!/usr/bin/env bash
# Makes one operation at a time on 1,000 objects of a running job, prints their waits, and checks their history.
#
#   measure_waits.sh BIN_DIRECTORY SEED TOKEN_FILE SCRATCH_DIRECTORY SECONDS
set -euo pipefail

client=("$1/object-load" --seed "$2" --token-file "$3" --objects 1000 --history "$4/history")
"${client[@]}" create
mkdir "$4/history"
touch "$4/running"
(sleep "$5" && rm "$4/running") &
"${client[@]}" drive --batch-size 1 --batches 1 --start-file "$4/running"
"${client[@]}" check
rm -r "$4/history"
