# A recovered pod was skipped amid node faults

Open. It was seen once, at 0d1cb918, and neither its cause nor its age is known. No test shows it.

- **Load:** `ltq bench --rate 2 --warmup 10 --duration 130 --sample 150 --verify` on four nodes, with 20,000 pods at 16 origins, on cores that other work shared.
- **Faults:** from about second 30, `/slowdown` limited the first origin to 400 requests a second. Three pauses of 900 ms, a crash with a restart, a pause of 6 s and a drain followed.
- **Got:** nine entries in 145 verified answers had no cause at their pod. One query, which spanned the pause of 6 s, listed five documents of one pod as `pod_unavailable`.
  That pod was at another origin, and had recovered from a stall 69 s before the query began. The other entries were not examined. All other checks passed.
- **Control:** at bd93d303, the same node faults without the slowdown gave no violation in 102 answers. The two runs differ in both code and load.
