apiVersion: v2
name: kestrel
description: The voters and read replicas of a Kestrel event store. It has not run on a real cluster; see README.md.
type: application
version: 0.1.0
kubeVersion: ">=1.30.0-0"
