#!/bin/bash
# Usage: run.sh WORKLOAD SWITCHES LOSS_PERCENT CORES. It needs root, nftables and bin/lanternet-lab.
# It runs in a network namespace with packets of 1,500 bytes, and drops a share of those between nodes.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0" "$@"
ip link set lo up mtu 1500 gso_max_segs 1
nft -f - <<N
table ip loss { chain in { type filter hook input priority 0;
 th dport 10000-16000 th dport & 1 == 0 counter numgen random mod 100 < $3 drop
 th sport 10000-16000 th sport & 1 == 0 th dport > 16000 counter numgen random mod 100 < $3 drop
}; }
N
EXPERIMENT=$2 taskset -c "$4" bin/lanternet-lab bench "speed/direct/$1.json" --json 2>/dev/null | python3 -c '
import json, sys, re, subprocess
r = json.load(sys.stdin); m = r["stretches"][-1]; t = m["receipt_ms"]; c = r["connections_per_node"]
packets = sum(map(int, re.findall(r"packets (\d+)", subprocess.getoutput("nft list ruleset"))))
udp = subprocess.getoutput("grep Udp: /proc/net/snmp | tail -1").split()[4]
print(*sys.argv[1:4], "pass", r["pass"], "sections", r["sections_at_end"], "p50 %.0f p99 %.0f max %.0f" % (t["p50"], t["p99"], t["max"]), "cpu %.2f" % m["cpu_ms_per_message"],
  "conns %.0f/%.0f" % (c["p50"], c["max"]), "handshake ends %.2f" % r["node_work_per_message"]["handshake"], "packets %.1f udp %.1f" % (packets / r["sent"], int(udp) / r["sent"]))' "$@"
