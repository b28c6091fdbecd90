// Package record has only tests. They run the production program as one process for each node and each client, note what the
// clients send and get back while nodes fail, and have tools/audit judge that record. Sections have their real size.
//
// The files everyday_* give each process a machine with its own network and disk, and run with `make everyday`.
// The files sweep_* put the Go client, the TypeScript client and the gateway through the same random histories.
// The long scenarios run with `make record`, which gives the flag -record. With -keep DIR a test saves its record and logs, and if it fails its disks.
package record
