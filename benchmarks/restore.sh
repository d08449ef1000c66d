#!/bin/bash
# Times restores of two archives with equal unexpired IDs, one with ten times the history of the other.
#
#   cargo build --release -p lanecast --bin lanecast --example extend_archive
#   benchmarks/restore.sh NEW_DIRECTORY [TRANSACTIONS_PER_CHECKPOINT [STATEMENTS]]
set -euo pipefail
directory=$1 count=${2:-6000000} statements=${3:-false}
binaries=$(dirname "$0")/../target/release
lanecast=$binaries/lanecast
node_pids=()
trap 'kill -KILL "${node_pids[@]}" 2>/dev/null || true' EXIT

read_clock_ms() { date +%s%3N; }

# Writes $1 checkpoints, each of which lets the IDs of the previous one expire, and a tenth as much after the last.
build_archive() {
    local hour start_ms
    "$lanecast" init --dir "$directory/$1" --lane-count 12 --lane-node-count 3 --replica-count 3 --bank-count 3 \
        --statements "$statements" --history archive --archive-url archive >/dev/null
    for ((hour = 0; hour < $1; hour++)); do
        "$binaries/examples/extend_archive" "$LANECAST_CLUSTER" "$count" "$hour"
        start_ms=$(read_clock_ms)
        echo "$("$lanecast" archive checkpoint) checkpoint_ms=$(($(read_clock_ms) - start_ms))"
    done
    "$binaries/examples/extend_archive" "$LANECAST_CLUSTER" $((count / 10)) $((hour - 1))
}

# Prints the time of the command, and that from the nodes' start to a balance at the end of the order.
time_restore() {
    local node start_ms restored_ms
    rm -rf "$directory/$1"/nodes/*/data
    start_ms=$(read_clock_ms)
    "$lanecast" restore --new-epoch --from-archive >/dev/null
    restored_ms=$(read_clock_ms)
    for node in "$directory/$1"/nodes/*; do
        "$lanecast" node --name "$(basename "$node")" 2>"$node.log" &
        node_pids+=($!)
    done
    until "$lanecast" balance 1 --min-position $(($1 * count + count / 10)) >/dev/null 2>&1; do
        (($(read_clock_ms) < restored_ms + 120000)) || { echo "no balance after 120 s" >&2; exit 1; }
        sleep 0.05
    done
    echo "history=$1 $2 restore_ms=$((restored_ms - start_ms)) start_ms=$(($(read_clock_ms) - restored_ms))"
    kill -KILL "${node_pids[@]}"
    wait 2>/dev/null
    node_pids=()
    mv "$directory/$1"/nodes/*.log "$directory/$1"
    rm -rf "$directory/$1"/nodes/*/data
}

for history in 1 10; do
    LANECAST_CLUSTER=$directory/$history/cluster.toml build_archive $history
done
for _ in 1 2 3; do
    for history in 1 10; do
        export LANECAST_CLUSTER=$directory/$history/cluster.toml
        time_restore $history with_checkpoints
        mv "$directory/$history/archive/checkpoints" "$directory/$history"
        time_restore $history without_checkpoints
        mv "$directory/$history/checkpoints" "$directory/$history/archive"
    done
done
