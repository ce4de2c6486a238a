package features

import (
	"edgeward.dev/audit/load"
	"edgeward.dev/audit/pb"
)

func transaction(p *load.Partition, id []byte, conditions []*pb.Condition, actions []*pb.Action) *pb.Call {
	return &pb.Call{Request: &pb.Call_Transact{Transact: &pb.TransactRequest{
		Keyspace: p.Keyspace, Partition: []byte(p.Name), RequestId: id, Conditions: conditions, Actions: actions}}}
}

func get(p *load.Partition, key string) *pb.Call {
	return &pb.Call{Request: &pb.Call_Get{Get: &pb.GetRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name), Key: []byte(key)}}}
}

func scan(p *load.Partition, prefix string) *pb.Call {
	return &pb.Call{Request: &pb.Call_Scan{Scan: &pb.ScanRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name), Prefix: []byte(prefix)}}}
}

func locate(p *load.Partition) *pb.Call {
	return &pb.Call{Request: &pb.Call_Locate{Locate: &pb.LocateRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name)}}}
}

func move(p *load.Partition, site string) *pb.Call {
	return &pb.Call{Request: &pb.Call_Move{Move: &pb.MoveRequest{Keyspace: p.Keyspace, Partition: []byte(p.Name), Site: site}}}
}

func put(key string, value []byte) *pb.Action {
	return &pb.Action{Kind: &pb.Action_Put_{Put: &pb.Action_Put{Key: []byte(key), Value: value}}}
}

func putFor(key string, value []byte, ttlMs uint64) *pb.Action {
	action := put(key, value)
	action.GetPut().TtlMs = &ttlMs
	return action
}

func add(key string) *pb.Action {
	return &pb.Action{Kind: &pb.Action_Add_{Add: &pb.Action_Add{Key: []byte(key), Delta: 1}}}
}

func remove(key string) *pb.Action {
	return &pb.Action{Kind: &pb.Action_Delete_{Delete: &pb.Action_Delete{Key: []byte(key)}}}
}

func exists(key string, wanted bool) *pb.Condition {
	return &pb.Condition{Key: []byte(key), Test: &pb.Condition_Exists{Exists: wanted}}
}

func atVersion(key string, version uint64) *pb.Condition {
	return &pb.Condition{Key: []byte(key), Test: &pb.Condition_Version{Version: version}}
}
