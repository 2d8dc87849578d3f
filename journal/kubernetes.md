# Running under an orchestrator

## Bootstrap without an operator

An empty coordinator does not vote, since it may have lost its disk. A new ensemble therefore needed `--bootstrap` exactly
once, which a pod template cannot express. The options were compared by reasoning.

| Option | Assessment |
| --- | --- |
| An init container while Helm's `IsInstall` holds | It stays in the template until the next upgrade, and always holds under `helm template`. A replaced volume would be bootstrapped |
| A Job that marks the volumes before the installation | The Job's pods would decide the volumes' zones, and the claims would have to be created outside the StatefulSet |
| Bootstrap if a majority is empty | Two lost disks would outvote the only copy |
| **Bootstrap if every member answers and none ever had a leader** | Nothing can be lost. The first start needs all members |

It is an option and not the default, because it also turns the loss of all coordinators' disks into a new cluster
without an operator's decision.

## Zones

One StatefulSet per zone would work on any version of Kubernetes, but an upgrade would roll all three at once, and so
stop two copies of a log and a majority of the coordinators. A single one rolls a pod at a time, and needs the zone from a pod
label, which requires 1.35. Reading the machine's label through the API would need a cluster-wide role and a client in the image.

## Certificates

Reloading the files in a running process was rejected: four TLS stacks would each need it, and open connections would keep
the old identity anyway. Three rolling restarts need no code in the servers, and with zones they are nine steps.

ZooKeeper stores trusted certificates by subject, and every authority had the same one, so it would have trusted only one of the
two. A new authority now has a random subject.

`CertificateRotationTest` ran the nine restarts on three nodes and three coordinators under 2 queries a second, on three cores.
All 490 queries were accepted and verified, the longest took 6.2 s, and the old certificate was refused afterwards.
