// Package pb holds the public API's messages. They are generated before each build, so the audit
// always speaks the .proto as it stands, and borrows nothing from an SDK.
package pb

//go:generate go run ../generate ../../proto
