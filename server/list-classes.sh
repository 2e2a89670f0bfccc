#!/usr/bin/env bash
# Usage, by the build: list-classes.sh LAUNCHER FOLDER
# Does a little of everything on a node of its own, and lists in a new folder the libraries' classes that the
# node and the commands loaded. The lists are only hints for class-cache.sh, and fit any machine.
set -euo pipefail

weft=$1
lists=$2
scratch=$(mktemp -d "$lists.XXXXXX")
trap '"$weft" local stop --dir "$scratch/local" || true; rm -rf "$scratch"' EXIT
unset "${!WEFT_@}"
export XDG_STATE_HOME=$scratch/state

# These ports lie above those that Linux hands out.
port=$((61000 + RANDOM % 3000))
listed() { JDK_JAVA_OPTIONS="-XX:DumpLoadedClassList=command-%p" "$weft" "$@"; }
ask() { listed "$1" --server "http://127.0.0.1:$port" "${@:2}"; }

cd "$scratch"
WEFT_JAVA_OPTS=-XX:DumpLoadedClassList=node-%p listed local start --dir local --nodes 1 --port "$port" --memory 2G
ask sql -e "CREATE TABLE s AS SELECT * FROM TABLE(generate_shipments(scale => 0.01));
    SELECT s.carrier, count(*), avg(s.weight_kg) FROM s JOIN s AS t USING (shipment_id) WHERE t.pieces > 1 GROUP BY 1 ORDER BY 2"
ask unload s s.parquet
ask unload s s.csv
ask load copy s.csv

mkdir lists
for kind in node command; do
    find . -name "$kind-*" -type f -exec sed 's/ id: [0-9]*$//' {} + | awk '!/dev\/weft\/| source: / && !seen[$0]++' >"lists/$kind"
done
mv lists "$lists"
