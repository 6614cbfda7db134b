package wire

import "fmt"

// EndpointClusters has the endpoints that have reported each cluster ID.
type EndpointClusters map[uint64][]string

// AddEndpoint ignores the clusterID 0.
func (clusters EndpointClusters) AddEndpoint(endpoint string, clusterID uint64) {
	if clusterID != 0 {
		clusters[clusterID] = append(clusters[clusterID], endpoint)
	}
}

// HasMajority reports whether most of endpointCount endpoints belong to clusterID.
func (clusters EndpointClusters) HasMajority(clusterID uint64, endpointCount int) bool {
	return 2*len(clusters[clusterID]) > endpointCount
}

// SelectCluster returns the only cluster, the one of most of endpointCount endpoints, or 0 if there is none.
func (clusters EndpointClusters) SelectCluster(endpointCount int) (uint64, error) {
	for clusterID := range clusters {
		if len(clusters) == 1 || clusters.HasMajority(clusterID, endpointCount) {
			return clusterID, nil
		}
	}
	if len(clusters) == 0 {
		return 0, nil
	}
	return 0, fmt.Errorf("the endpoints belong to different clusters, so list only those of one store; by cluster ID: %v", clusters)
}
