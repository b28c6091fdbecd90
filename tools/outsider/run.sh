#!/usr/bin/env bash
# Usage: run.sh PATH-TO-LANTERNET [NAME...]
# Makes the runs of the file "suite", or those named, and exits 0 iff every rule held in each. With "more" it makes those of the file "more".
# KEEP=DIR saves each run's output, record and logs. one.sh makes a single run with flags of your own.
set -euo pipefail
binary=$(realpath "${1:?usage: run.sh PATH-TO-LANTERNET [NAME...]}")
shift
cd "$(dirname "$0")"
out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT
export OUTSIDER=$out/outsider
go build -buildvcs=false -o "$OUTSIDER" .
case "$*" in
"") runs=$(grep '^[0-9]' suite) ;;
more) runs=$(grep '^[0-9]' more) ;;
*) runs=$(for name; do grep -h "^[0-9]* *$name " suite more || { echo "no run is named $name" >&2 && exit 2; }; done) ;;
esac
lane() {
	while read -r number name flags; do
		[ "$number" = "$1" ] || continue
		# shellcheck disable=SC2086
		KEEP=${KEEP:+$KEEP/$name} ./one.sh "$binary" $flags >"$out/$name.txt" 2>&1 </dev/null || echo "$name" >>"$out/failed"
		[ -z "${KEEP:-}" ] || cp "$out/$name.txt" "$KEEP/$name/output.txt" || true
		printf '%4ds  %-12s %s\n' $SECONDS "$name" "$(tail -n 1 "$out/$name.txt")"
	done <<<"$runs"
}
for number in $(cut -d' ' -f1 <<<"$runs" | sort -u); do lane "$number" & done
wait
if [ ! -e "$out/failed" ]; then
	echo "PASS: every rule held in all $(wc -l <<<"$runs") runs"
	exit 0
fi
while read -r name; do
	echo
	echo "== one.sh BINARY $(grep "^[0-9]* *$name " <<<"$runs" | sed 's/^[0-9]* *[^ ]* *//')"
	grep -v '^events:\|^answers:' "$out/$name.txt"
done <"$out/failed"
echo
echo "FAIL: $(xargs <"$out/failed")"
exit 1
