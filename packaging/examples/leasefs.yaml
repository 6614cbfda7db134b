# Settings of a node. Copy to /etc/leasefs/leasefs.yaml. Each key is the name of a flag.
endpoints:
  - store1:2379
  - store2:2379
  - store3:2379
disk: /dev/mapper/shared
memory-limit: 4GiB
# Metrics have no authentication. To scrape them from another machine, use an address of the management network.
metrics-listen: localhost:9740
tls-ca: /etc/leasefs/ca.crt
tls-cert: /etc/leasefs/host.crt
tls-key: /etc/leasefs/host.key
