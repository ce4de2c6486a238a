package check

import (
	"strings"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/protobuf/proto"
)

// Items requires each item to be in just one place: under a key, or in a parcel.
// Nothing may have changed between the partitions' last scans.
func Items(verdict *Verdict, promise Promise, items []string, traders []*record.Partition) bool {
	last := map[string]map[string]*pb.Item{}
	for _, trader := range traders {
		if verdict.Require(promise, trader.Last != nil, "%v could not be read", trader); trader.Last == nil {
			return false
		}
		last[trader.String()] = trader.Last.Items
	}
	places := map[string][]string{}
	for trader, stored := range last {
		for key, item := range stored {
			parcel := &pb.TransferRecord{}
			if strings.HasPrefix(key, record.ItemPrefix) {
				places[string(item.Value)] = append(places[string(item.Value)], trader+" "+key)
			} else if strings.HasPrefix(key, record.ParcelPrefix) && proto.Unmarshal(item.Value, parcel) == nil {
				places[string(parcel.Value)] = append(places[string(parcel.Value)], trader+" "+key)
			}
		}
	}
	clean := len(places) <= len(items)
	verdict.Require(promise, clean, "%d items have become %d", len(items), len(places))
	for _, item := range items {
		verdict.Require(promise, len(places[item]) == 1, "%s is in %v", item, places[item])
		clean = clean && len(places[item]) == 1
	}
	return clean
}
