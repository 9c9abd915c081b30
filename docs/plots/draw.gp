# Redraws the plot from the CSV file beside it:  gnuplot docs/plots/draw.gp
#
# The file has a row for every second, and a `mark` names what begins in it. The columns after
# `answered` are write p99s in ms, where `inf` means that over 1% of that second's writes gave up.
cd "docs/plots"
set datafile separator comma
set datafile columnheaders
set terminal svg size 900,540 dynamic font "sans-serif,13" background "white" noenhanced
set border 3 linecolor "gray50"
set tics nomirror textcolor "gray20"
set grid ytics linetype 1 linecolor "gray90"
set lmargin 12
set rmargin 15
set autoscale xfix
set y2range [0:1]
set key outside right top Left reverse samplen 2

gave_up = 40000
colours = "#009e73 #e69f00 #cc3377"
marked(height) = strcol("mark") eq "" ? NaN : height
capped(p99) = p99 < gave_up ? p99 : gave_up

data = "fleet.csv"
series = "east west north"
set output "fleet.svg"
set multiplot layout 2,1

unset logscale y
unset xlabel
set ylabel "Requests a second"
set yrange [0:*]
set ytics autofreq format "%.0s%c"
plot data using "second":(marked(1)) axes x1y2 with impulses linecolor "gray70" notitle, \
    "" using "second":(marked(0.03)):"mark" axes x1y2 with labels left rotate offset 0.6,0 font ",10" notitle, \
    "" using "second":"offered" with lines linewidth 3 linecolor "gray70" title "offered", \
    "" using "second":"answered" with lines linewidth 1.2 linecolor "#0072b2" title "answered"

set xlabel "Seconds"
set ylabel "Write p99, ms"
set yrange [30:gave_up]
set logscale y
set ytics ("100" 100, "1,000" 1000, "10,000" 10000, "gave up" gave_up)
plot data using "second":(marked(1)) axes x1y2 with impulses linecolor "gray70" notitle, \
    for [i = 1:words(series)] "" using "second":(capped(column(word(series, i)))) \
        with lines linewidth 1.2 linecolor rgb word(colours, i) title word(series, i), \
    100 with lines dashtype 2 linecolor "gray20" title "100 ms"
unset multiplot
