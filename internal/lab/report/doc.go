// Package report turns what each host saw of a run into one report. A host's
// Summary is small, and summaries merge without loss.
//
// # Figures
//
// The measured part runs from time 0 until the sending and the faults are over and the last receipt is in.
// Starting the nodes and reading all mailboxes afterwards count only toward the peak of memory.
//
//   - A message belongs to the 10 s in which it was scheduled, and CPU and bytes to those in which they were used.
//     The exception is receipts, which counts those that arrived in the 10 s.
//   - Quantiles come from histograms, and are at most 1% too high, or 41% for sync_ms. A missing receipt is 1e308.
//   - Bytes are what nodes sent each other after the handshake, TLS included, and all that passed between nodes
//     and applications. Proof bytes are those that nodes and senders received. The parts are in counts.
//   - receipt_ms_elsewhere leaves out the messages with an end in the section of the rank 1 recipient at time 0.
//   - Sections crossed include both ends, and are 0 for a receipt that came without its path.
//   - generator_lag_ms is the most by which a send was late, and fault_lag_ms any churn or fault. A runner that is
//     seconds late reads the meters late too, which moves CPU between lines of the timeline.
//   - In the table, cores is how many were not idle on the median machine, and busiest is the most. Stolen is how
//     many of the nodes' cores a hypervisor withheld, which Linux may count as the nodes' CPU time.
//   - runner_cpu_ns is the share of the applications and the lab. before_time_0 is what starting the nodes cost.
//   - client_packets_per_message counts TCP segments between applications and nodes, both ways and with bare
//     acknowledgements. Loopback carries 64 KiB in one. Handshakes are counted at both ends.
//   - peak_node_mib is the resident peak, with the pages of the binary that all nodes share. peak_node_pss_mib
//     divides each shared page among its processes, and is sampled every 10 s. peak_runner_mib is of the process
//     that holds the applications.
//   - node_work_per_message and client_work_per_message count what package cost has prices for.
//
// # Where the time goes
//
// Real nodes follow about 8,000 messages along their critical paths. Package journey defines the phases and the
// activities. "Least" is the emulated delay on the same path, which is what would be left if all else took no time.
//
// A machine has finished a stretch when all the mail that it scheduled there has receipts, and a fault's backlog
// when that holds for the mail until 2 s after the fault. Those times count from the stretch's end and from the fault.
// The last tenth of the machines are each put down to the first of these that holds.
//
//	a fault             one came while the machine's last message was on its way
//	more work           1.5 times the median's messages, letters, clients or nodes
//	a slow machine      a hypervisor withheld a tenth of its cores' time
//	a full machine      its cores were 90% busy
//	waiting for others  none of these
//
// Of the cores' time, computing is the protocol's turns, and sending is TLS and the writes to peers. The nodes' rest
// is reading, the API, the store and the runtime. A node's wait for a CPU is the sum over its threads.
//
// # Work by kind
//
// Each span of a report divides its work into kinds. The table shows the largest.
//
//	peer Propose               handling a peer's message
//	peer Packet/Parcel         the same, by what a packet carries; /again is a later attempt
//	peer Packet/Ask/key/try2   a question for a key or a census, by its attempt; in an answer, +links is with links
//	event ...                  a choice that is only counted, such as a question that some work began
//	call Send, input Lost      a client's call, or another input
//	timer outbox.awaitReceipt  a timer, by the function that it runs or in which that was written
//	turn ...                   a stage that ends each turn
//	(packets)                  the price of packet_us
//	(outside turns)            sockets, TLS, the disk and the runtime; in the simulator, all but signatures
//
// A frame that arrives counts under its largest message, with the time to decode it and check its signatures.
// A frame that is sent counts under the work that began it. So frames_in says what the traffic is, and frames_out
// says what caused it. Frames that a node sends itself count in frames_out.
package report
