// Package sim runs whole networks of the production core.Machine on a
// simulated clock, network and disks, and checks the promises as it goes.
//
// A run is a pure function of its seed. Build a World with New, script it or
// let Random draw its workload and faults, and end it with Finish, which heals
// everything and demands delivery. The first broken promise stops the run.
//
// # The parts of a World
//
//	scheduler    lane.go         runs the hosts of a large world in parallel
//	fleet        host.go         the machines and their cores
//	fabric       network.go      places, endpoints, partitions and weather
//	people       people.go       users whose devices are killed, restored and copied
//	mixer        mix.go          draws faults
//	assumptions  assumptions.go  says which faults the promises allow for
//	enemy        attack.go       the attackers, and what they achieve
//	operator     operator.go     steps in where the network is not meant to heal by itself
//	ledger       ledger.go       the one true chain: P1 and P2
//	post         post.go         every message that was sent
//	answers      answers.go      what honest nodes sign and serve: P1 and P3
//	holdings     limits.go       what honest nodes hold: P3, and the bounds on memory and disk
//	deadlines    deadline.go     P4
//	onlyNew      onlynew.go      P5
//
// # Workloads
//
// RunWorkload shares its plan, check and report with package bench. It uses all cores, and gives the same report
// on any number of them. A payload is a serial number and zeros, at least 12 bytes in all. The checks of safety
// above watch every turn, and supply the links for the final check. With over 500 nodes on more than one host,
// sends and faults are up to half the shortest round trip late.
package sim
