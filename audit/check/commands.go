package check

import (
	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
)

// AppliedOnce is told every attempt at a write that adds one to a key of its own, and that key at the end.
// All that succeeded must have the version that wrote it.
func AppliedOnce(verdict *Verdict, promise Promise, attempts []*record.Attempt, receipt *pb.Item) {
	right := receipt == nil || string(receipt.Value) == "1"
	for _, attempt := range attempts {
		right = right && (!attempt.Succeeded() || attempt.Reply.GetWrite().Version == receipt.GetVersion())
	}
	verdict.Require(promise, right, "%v left %v", attempts, receipt)
}

// Exit is how a command ended that adds one to a key of its own.
type Exit struct {
	Command string
	Code    int
	// Doomed means that it had a condition which cannot hold.
	Doomed bool
	// Receipt is that key at the end.
	Receipt *pb.Item
}

// Exited holds an exit code against what the command did.
func Exited(verdict *Verdict, exit Exit) {
	absent, once := exit.Receipt == nil, string(exit.Receipt.GetValue()) == "1" && !exit.Doomed
	right := map[int]bool{0: once, 1: absent, 3: absent && exit.Doomed, 4: absent || once}[exit.Code]
	verdict.Require(ExitCodes, right, "%+v", exit)
}
