package localcluster

import (
	"errors"
	"fmt"
)

// The key stores that a local cluster can run.
const (
	StoreEtcd    = "etcd"
	StoreBuiltin = "builtin"
	DefaultStore = StoreBuiltin
)

const maxNodeCount = 1024

// Settings are fixed when a cluster is created.
type Settings struct {
	NodeCount    int    `json:"nodes"`
	ReplicaCount int    `json:"replicas"`
	DiskSize     int64  `json:"disk_size"`
	Preallocate  bool   `json:"preallocate"`
	Store        string `json:"store"`
	// MaxTxnRate limits the built-in store's transactions per second; 0 means no limit.
	MaxTxnRate int `json:"max_txn_rate,omitempty"`
	// StoreOnly leaves out the disk, the volume and the nodes.
	StoreOnly bool `json:"store_only,omitempty"`
}

func (s Settings) validate() error {
	switch {
	case s.NodeCount < 0 || s.NodeCount > maxNodeCount:
		return fmt.Errorf("--nodes is %d, expected 0 to %d", s.NodeCount, maxNodeCount)
	case s.ReplicaCount < 1 || s.ReplicaCount > 7 || s.ReplicaCount%2 == 0:
		return fmt.Errorf("--replicas is %d, expected 1, 3, 5 or 7", s.ReplicaCount)
	case s.DiskSize <= 0:
		return fmt.Errorf("--disk-size is %d, expected a positive size", s.DiskSize)
	case s.Store != StoreEtcd && s.Store != StoreBuiltin:
		return fmt.Errorf("--store is %q, expected %s or %s", s.Store, StoreEtcd, StoreBuiltin)
	case s.MaxTxnRate < 0:
		return fmt.Errorf("--max-txn-rate is %d, expected 0 or more", s.MaxTxnRate)
	case s.MaxTxnRate > 0 && s.Store != StoreBuiltin:
		return errors.New("--max-txn-rate requires --store builtin")
	}
	return nil
}
