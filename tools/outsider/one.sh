#!/usr/bin/env bash
# Usage: one.sh PATH-TO-LANTERNET [flags, such as -nodes 60 -phases grow,storm]
# Makes one run on one network, and exits 0 iff all rules held. The last line is the verdict and the figures.
# Needs root, Go, iproute2 and util-linux. KEEP=DIR saves the record and the nodes' logs.
set -euo pipefail
binary=$(realpath "${1:?usage: one.sh PATH-TO-LANTERNET}")
shift
work=$(mktemp -d)
finish() {
	if [ -n "${KEEP:-}" ]; then mkdir -p "$KEEP" && cp -r "$work"/record.jsonl "$work"/logs "$KEEP" || true; fi
	rm -rf "$work"
}
trap finish EXIT
if [ -z "${OUTSIDER:-}" ]; then
	OUTSIDER=$work/outsider
	(cd "$(dirname "$0")" && go build -buildvcs=false -o "$OUTSIDER" .)
fi
ulimit -n "$(ulimit -Hn)"
status=0
timeout -s KILL "${LIMIT:-900}" unshare --net --mount --pid --fork --kill-child --mount-proc "$OUTSIDER" "$@" run "$binary" "$work" || status=$?
if [ $status -gt 1 ]; then echo "FAIL: the run did not finish (status $status)"; fi
exit $status
