#!/usr/bin/env bash
# The main job as a user would run it, with a holdout and no other choice: alone, and then beside 300 analysts and their appends.
# Run the steps in this order against a running cluster. Faults come from outside, during the last.
#
#     users-night.sh WEFT GATEWAY_URLS FOLDER prepare sgd alone loaded
#
# WORKERS, WIDTH, MEGABYTES, SCALE and DURATION make it smaller, for a rehearsal.
set -euo pipefail
weft=$1 gateways=$2 folder=$3
shift 3
server=${gateways%%,*} seed=${SEED:-4601} width=${WIDTH:-24482} duration=${DURATION:-240}
job=(bench target "--server=$server" "--seed=$seed" "--workers=${WORKERS:-400}" "--width=$width" "--megabytes=${MEGABYTES:-250}")
analysts=(bench analysts "--server=$gateways" "--scale=${SCALE:-1}" "--seed=$seed")

sql() {
    local start=$SECONDS
    echo "$(date +%T) $1"
    "$weft" sql "--server=$server" -e "$1"
    echo "$((SECONDS - start)) s"
}

train() {
    sql "TRAIN MODEL night FOR INTERVAL '$duration' SECOND"
}

prepare() {
    "$weft" "${job[@]}" --prepare
    "$weft" "${analysts[@]}" --prepare
    sql "CREATE MODEL night WITH (label = 'label', id = 'id', task = 'classification', batch_size = 8192, holdout = 0.01,
        hidden = ARRAY[$(printf "$width, %.0s" {1..10})$width]) AS SELECT id, signal, x1, x2, x3, label FROM examples_$seed"
    sql "SHOW CREATE MODEL night"
}

sgd() {
    "$weft" "${job[@]}" --seconds=$((duration / 3)) "--results=$folder"
}

alone() {
    train
}

# The analysts begin first, so that their timed part spans the job.
loaded() {
    "$weft" "${analysts[@]}" --model=night "--seconds=$duration" >"$folder/analysts.txt" 2>&1 &
    sleep 25
    train
    wait $!
}

save_tables() {
    for table in system.jobs system.iterations system.nodes night.history night.versions; do
        sql "SELECT * FROM $table" >"$folder/$step.$table.txt" 2>&1 &
    done
    sql "SELECT model, sum(bytes_per_iteration) FROM system.traffic GROUP BY 1" >"$folder/$step.traffic.txt" 2>&1 &
    wait
}

mkdir -p "$folder"
for step in "$@"; do
    trap save_tables EXIT
    "$step" 2>&1 | tee "$folder/$step.txt"
    trap - EXIT
    save_tables
done
