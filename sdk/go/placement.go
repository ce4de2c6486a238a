package edgeward

import (
	"context"

	pb "edgeward.dev/edgeward/edgewardv1"
)

// Location is where a partition is, as its leader sees it: its Site, Zone, Pinned and more.
type Location = pb.Location

// Create creates the partition, led at site, unless it exists.
func (p Partition) Create(ctx context.Context, site string) (*Location, error) {
	create := &pb.CreatePartitionRequest{Keyspace: p.keyspace, Partition: []byte(p.name), Site: site}
	return p.place(ctx, &pb.Call{Request: &pb.Call_CreatePartition{CreatePartition: create}})
}

// Locate says where the partition is.
func (p Partition) Locate(ctx context.Context) (*Location, error) {
	locate := &pb.LocateRequest{Keyspace: p.keyspace, Partition: []byte(p.name)}
	reply, err := p.call(ctx, kindRead, "", &pb.Call{Request: &pb.Call_Locate{Locate: locate}})
	return reply.GetLocation(), err
}

// Move moves the leader to site, and returns once it has committed there. If it must be retried
// and a later move or pin has come between, it fails with [ErrOvertaken] and does not undo that.
func (p Partition) Move(ctx context.Context, site string) (*Location, error) {
	move := &pb.MoveRequest{Keyspace: p.keyspace, Partition: []byte(p.name), Site: site, MoveId: newMoveID()}
	return p.place(ctx, &pb.Call{Request: &pb.Call_Move{Move: move}})
}

// Pin moves the leader to site, and keeps it there.
func (p Partition) Pin(ctx context.Context, site string) (*Location, error) {
	pin := &pb.PinRequest{Keyspace: p.keyspace, Partition: []byte(p.name), Site: &site, MoveId: newMoveID()}
	return p.place(ctx, &pb.Call{Request: &pb.Call_Pin{Pin: pin}})
}

// Unpin lets the leader follow its requests again.
func (p Partition) Unpin(ctx context.Context) (*Location, error) {
	pin := &pb.PinRequest{Keyspace: p.keyspace, Partition: []byte(p.name), MoveId: newMoveID()}
	return p.place(ctx, &pb.Call{Request: &pb.Call_Pin{Pin: pin}})
}

// newMoveID lets the partition refuse a repeated attempt that would undo a later move or pin.
func newMoveID() uint64 { return randomNumber() }

func (p Partition) place(ctx context.Context, request *pb.Call) (*Location, error) {
	reply, err := p.call(ctx, kindPlacement, "", request)
	return reply.GetLocation(), err
}
