# Draws docs/images/performance.svg from the files in this directory: cd benchmarks/cluster && gnuplot plot.gnuplot
set terminal svg size 1260,380 font "sans-serif,12" background "white"
set output "../../docs/images/performance.svg"
set datafile separator ","
set datafile columnheaders
set multiplot layout 1,3
set grid
set key top left reverse Left
set yrange [0:*]

set title "Throughput against nodes"
set xlabel "nodes"
set ylabel "homepages per second"
plot [0:65] "scaling.csv" using "nodes":"accepted" with linespoints lw 2 pt 7 title "accepted under overload", \
  x * 400 / 60 dt 2 lc "gray40" title "target"

set title "Latency against load, 60 nodes"
set xlabel "offered homepages per second"
set ylabel "time over the floor, p99"
plot [0:*] "load.csv" using "offered":"first_result_p99" with linespoints lw 2 pt 7 title "first result", \
  "" using "offered":"rows_90_p99" with linespoints lw 2 pt 7 title "90% of rows", \
  "" using "offered":"end_p99" with linespoints lw 2 pt 7 title "end"

set title "A node paused at 20 s, another killed at 70 s"
set xlabel "arrival time, s"
set ylabel "time to the end over the floor"
plot [0:99] "kill.csv" using "second":"end_ratio_p50" with lines lw 2 title "median", \
  "" using "second":"end_ratio_p99" with lines lw 2 title "p99"
unset multiplot
