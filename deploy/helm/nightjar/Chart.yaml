apiVersion: v2
name: nightjar
description: Nightjar's agents, a nightly training job and the model's metrics
version: 0.6.0
kubeVersion: ">=1.27.0-0"
