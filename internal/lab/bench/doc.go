// Package bench runs a workload on real node processes, through the real
// client, and has package check judge the record.
//
// A run on one machine and a run on a thousand are the same code. Each host
// works out the whole plan from the seed, carries out its share, and writes a
// summary. There is no controller, and hosts never talk to each other.
//
// # Applications and faults
//
// Applications connect before time 0, and share about 8,000 connections, by site. Each starts from three random
// nodes, or from its own section if the workload has a history. Readers acknowledge each message, and keep no
// list of devices. Nodes run at a lower priority than the runner, so that a busy machine does not slow the load.
//
// Victims are drawn from the sections as the nodes described them in the half second before. A fraction counts
// the anchors among the running nodes, though it spares them. A departure for which nobody can be spared is tried
// again each second, and the report's notes say if too few were left to draw. A disk that is rolled_back is
// seeded again. An empty one makes a newcomer, with a new key, at the same endpoint and site. The fault starve
// runs eight busy threads on each of a machine's cores, which leaves its nodes about a quarter.
//
// The links that are checked come from the disks of all honest nodes, dead ones too, once they have stopped.
// An outage excuses every message if it struck an anchor or a node whose place is unknown, or came from outside.
//
// # Many hosts
//
// Hosts keep to a timetable, in which the end is the last send or fault.
//
//	launch                  Seeding. One host of the stand-in's 1,000 takes 40 to 80 s of CPU, and 650 MiB.
//	warm-up before time 0   Nodes start, over a sixth of the warm-up. Applications connect in its last third.
//	5 s after the end       Mailboxes are read, with no emulated delay, and again after the last deadline.
//	closing after the end   Unread mail fails the run. Each host lifts its faults, and reads what it lacks.
//	recovery after that     Nodes stop, and the host checks its record. No host knows the verdict, so all wait.
//
// Nodes are dealt to bands of 30 to 59 hosts. A section's members are on different hosts of one band. They
// listen on all interfaces, or only on the host's address if that is a loopback one, so hosts can share a machine.
//
// Identities are dealt in the order of their addresses. Those of one host and site that no split can part share
// their trusted keys. Each signs and verifies for itself, but they fetch less proof than separate clients would.
//
// A client may take a key without its chain. The hosts must then trace that key between them: see check.Chains.
//
// To cause faults from outside, announce them with --outage 60s-90s, and keep the applications on the first
// --load-hosts hosts. Any other host may lose power, and be started again with the same command. A node that is
// killed from outside is started again by its host.
//
// Three things are weaker than on one host, or than on a real network.
//
//   - Victims are drawn from a forecast of the seeded sections. It knows nothing of splits and merges, and
//     newcomers are hit only by draws from all nodes.
//   - A key that a node took from its section's table, without its chain, is not traced.
//   - A machine that a fault takes has only its nodes killed. Its applications go on, and its ports refuse
//     connections where a real one would be silent.
package bench
