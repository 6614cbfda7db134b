package kv

import (
	"context"
	"strings"
)

// ListVolumes returns the name of every volume that has a key in the store.
func (c *Client) ListVolumes(ctx context.Context) ([]string, error) {
	rootPrefix := strings.TrimSuffix(GetVolumePrefix(DefaultVolume), DefaultVolume+"/")
	var names []string
	for span := Prefix(rootPrefix); ; {
		var request txnEncoder
		request.appendQuery(txnSuccess, Query{Span: span, Limit: 1, KeysOnly: true})
		response, err := c.transact(ctx, &request)
		if err != nil || len(response.results) == 0 || len(response.results[0].Pairs) == 0 {
			return names, err
		}
		key := response.results[0].GetFirst().Key
		name, _, _ := strings.Cut(strings.TrimPrefix(key, rootPrefix), "/")
		if volumeNamePattern.MatchString(name) {
			names = append(names, name)
		}
		span.Start = max(Prefix(rootPrefix+name+"/").End, key+"\x00")
	}
}
