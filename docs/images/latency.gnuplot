# Draws latency.svg from the table in ../performance.md: gnuplot latency.gnuplot
$runs << END
# offered rate; p99 ratios of the first result, 90% of the rows and the end; percentage of busy replies
200 1.38 1.47 1.39 0
300 1.41 1.48 1.41 0
400 1.73 1.66 2.35 0.07
600 2.34 2.05 3.03 32
END
set terminal svg size 640,360 font "sans-serif,13" background "white"
set output "latency.svg"
set xlabel "Homepages offered per second"
set ylabel "p99 latency / floor"
set xrange [150:650]
set yrange [1:3.3]
set key top left reverse Left
set style data linespoints
plot $runs using 1:4 title "End (bound 2)" linewidth 2 pointtype 5, \
     $runs using 1:2 title "First result (bound 1.5)" linewidth 2 pointtype 7, \
     $runs using 1:3 title "90% of rows (bound 1.5)" linewidth 2 pointtype 9 linecolor "#d55e00", \
     $runs using 1:(1.1):(sprintf("%g%% busy", $5)) with labels notitle, \
     1.5 with lines notitle dashtype 2 linecolor "gray", 2 with lines notitle dashtype 2 linecolor "gray"
