// Package clientcore is a client's policy as a state machine: whom to ask, how
// long to wait, what to believe and what to do next. Package client drives it
// with sockets, a file and the clock, and the simulator drives the same code.
//
// A driver hands a Machine its inputs with Step, and ends each turn with Flush,
// which returns the Effects to carry out. The machine does no I/O, reads no
// clock and starts no goroutine, and the same inputs give the same effects.
//
// One machine knows one section: its key, its members and how well they serve.
// Any number of identities in that section can share it, and one that is idle
// is a struct of a few words, with no timer.
//
// The parts are these. Each uses only those before it, except that a fetched
// census is handed to the section.
//
//   - work.go keeps the calls, checks and waits that are under way.
//   - trust.go holds the verifier, and fetches the proof that it lacks.
//   - section.go, refresh.go and member.go find the members, and rank them.
//   - busy.go and silence.go tell when the section is to be left alone.
//   - stream.go holds signed messages until a verified receipt covers them, and rank.go orders one stream after another.
//   - guess.go leaves a rank to the voters, and lift.go answers their refusal. rank_check.go has a quorum check the rest.
//   - resume.go goes on in a stream that an earlier client has given up.
//   - hold.go keeps messages back until their application lets them go.
//   - recount.go settles a stream in which another copy of its sender has gone on.
//   - rollback.go tells when the section has lost what it had, and goes on.
//   - quorum_read.go asks a quorum how far some streams have come.
//   - inbox.go and the read files verify, screen, order and acknowledge mail.
//   - steps.go and members.go have what a task of several steps needs.
//   - The mailbox files list a mailbox at every member, and change its rules. The devices files keep the list of those.
//   - unlock.go lets devices that have keys of their own open a sender's mail. The read_lock files are their part.
//   - The file files pace a file's parts, and put them together again.
//   - The jobs files share letters out among workers. They stand beside the machine, and use nothing of it.
//   - The receipt_ files fetch a receipt's proof, stamp and renewal.
//   - The send_ files decide which member gets which message, and when. Nothing
//     else knows more of them than the methods of the type sender.
//
// Whatever the sending policy and the nodes do, three things hold. A message is
// on disk before any node sees it. A result reports only what was verified under
// a key that counts. An identity is given each letter once, in its sender's order.
//
// docs/api.md specifies what any client must do. The rest of this comment is policy: it bears on latency and on the
// section's load, and never on safety. The TypeScript client follows it closely.
//
// # Calling further members
//
// A stream keeps its calls open until it has its receipt, and takes the first answer. It calls further members with
// the same messages, by the first of these rules that fits:
//
//   - While a signed Busy counts, it calls one member after as long again as it has waited, within 15 to 60 s. If
//     nobody has answered, the least is 4 s.
//   - If over a third of the members, and the last one called, take over 3 s to answer at all, the client calls one
//     member in 7 s for all streams together. Those members may be too short of CPU to sign a Busy.
//   - Once over a third hold open calls, an honest member does, and the first rule applies. Unless a member has said
//     to wait, one stream in each 7 s may call sooner, in case an answer was lost.
//   - For certified messages it calls one member every 5 s, or as Identity.Resend says.
//   - If a member has said to wait, it calls two after 4 s, and then two in each 7 s. That reaches over a third in
//     25 s.
//   - If nobody has answered, it calls two after twice the usual time, within 0.3 to 1 s, plus the time to upload.
//     Further pairs follow after 1, 2, 4 and 5 s.
//
// Calls to an overloaded section thus grow with the logarithm of the wait. The price is paid as an overload ends: mail
// at a dead or hostile member can wait for the last Busy's 30 s, and up to 60 s more.
//
// The first three calls go to the nearest members, and later ones follow a random order, or all clients would overload
// the same third. A loss of power breaks no connection, so a client that relies on open calls pings one of their
// members in each 7 s. If that ping is late, each must answer a ping before it counts again. While a Busy counts, the
// client makes no pings, audits or refreshes.
//
// While over a third have failed to certify a stream's messages, no node is shown its later ones. Only messages that no
// node has seen can move to a new stream after a rollback.
//
// # The window of streams
//
// At most 512 streams await their certificates, and the others queue, each destination in turn. A certificate widens
// that window by one. "Full" or a refusal for overload shrinks it to 1, and silence from over a third halves it. A
// stream that waits or is refused for a reason of its own frees its place, so that a dead destination or a full mailbox
// holds up no other. Many such streams take turns: see send_queue.go.
//
// # Slow lines
//
// The client allows for 256 kbit/s. It estimates its uplink from large calls, and keeps 2 s of mail in flight, or
// 64 KiB if that is more. A reader asks no further member while a page arrives at 128 kbit/s. It counts a member's
// bytes for 15 s at most, unless they bring a new message. Large requests of a reader take turns, by a Pacer, and a
// member's time begins once its request can have left.
//
// # Quorum reads
//
// A question goes to the nearest member, and then to random ones. Without an answer the client calls two more after
// 1 s, after 2 s more, and so on up to 7 s, but only one once over a third hold open calls. After too few
// answers it pauses for 50 ms, doubling up to 2 s, or for as long as the answer took. At most 64 questions are open.
//
// Questions about ranks keep to the window, for each destination. If they are late, only one goes to further members,
// and no new one leaves. The rest follow once a later call has been answered. While a Busy counts, each waits 15 s.
//
// # Reading
//
// A reader that follows a mailbox audits a second member after 2 s, and then more rarely, down to every 16 s. Other
// members' statements that the mailbox is empty stand for audits, so an idle reader makes no call for them. A drain
// asks further members after each quiet second, and leaves one that has served new mail for 10 s until the others have
// had their turns. At most 16 MiB of mail is held for ordering. If a sender has had only held mail for 10 s, the drain
// stops delivering, so that it completes at the network's pace. The next drain fetches what it has passed over.
//
// # Proofs
//
// A node has 8 s for a page of proof, and 16 s for all pages, or it could hold the client with one link at a time.
package clientcore
