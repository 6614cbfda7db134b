# Settings of a key store replica. Copy to /etc/leasefs/store.yaml, and set name on each machine.
name: store1
listen-client: 0.0.0.0:2379
listen-peer: 0.0.0.0:2380
initial-cluster: store1=store1:2380,store2=store2:2380,store3=store3:2380
# Metrics have no authentication. To scrape them from another machine, use an address of the management network.
metrics-listen: localhost:9741
tls-ca: /etc/leasefs/ca.crt
tls-cert: /etc/leasefs/host.crt
tls-key: /etc/leasefs/host.key
