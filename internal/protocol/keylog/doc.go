// Package keylog has the pages of a gateway's key log, and one copy's decisions about them. It does no I/O, and reads
// no clock. Package gateway carries the pages, and takes the steps below.
//
// A gateway's disk may be old, and copies of it may run at once. So the network keeps its keys too, as unread mail
// of an identity that follows from its secret. The copies agree there on one signed message for each key.
//
// The agreement is Paxos, with the mailbox as the acceptors. No clock has a part in it.
//
//  1. A copy opens a term above all that it knows, and reads the log.
//  2. It writes the claims that count again in its own term, which makes the term whole and all earlier terms void.
//  3. It writes new claims, and reads the log. If no later term has been opened, those claims are decided.
//
// Whoever opens a later term after that reading finds the claims, and carries them on. A gateway that has no
// rival takes the first two steps once. Receipts and deletions need no term, since nothing undoes them.
//
// A full log may have no room for step 2. Its claims are then decided by a reading alone: see Set.isDecided.
package keylog
