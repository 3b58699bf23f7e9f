apiVersion: v2
name: genswitch
description: Search that rebuilds its index, switches to it and rolls back under traffic
version: 0.1.0
# From this version on, a pod gets the zone label of its machine.
kubeVersion: ">=1.35.0-0"
