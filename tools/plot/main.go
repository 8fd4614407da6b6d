// Command plot draws each CSV file in its arguments as a line chart in an SVG
// file beside it. The first row holds the title and the label of the y axis, the
// second the label of the x axis and the name of each series. A cell may be empty.
package main

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
)

func main() {
	for _, path := range os.Args[1:] {
		if err := plotFile(path); err != nil {
			log.Fatalf("%s: %v", path, err)
		}
	}
}

func plotFile(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	rows, err := csv.NewReader(bytes.NewReader(data)).ReadAll()
	if err != nil {
		return err
	}
	if len(rows) < 3 || len(rows[0]) < 2 {
		return errors.New("expected at least 3 rows of 2 columns")
	}
	chart := plot.New()
	chart.Title.Text, chart.Y.Label.Text, chart.X.Label.Text = rows[0][0], rows[0][1], rows[1][0]
	chart.Legend.Top, chart.Legend.Left = true, true
	chart.Add(plotter.NewGrid())
	var series []any
	for column := 1; column < len(rows[1]); column++ {
		points, err := parseSeries(rows[2:], column)
		if err != nil {
			return err
		}
		series = append(series, rows[1][column], points)
	}
	if err := plotutil.AddLinePoints(chart, series...); err != nil {
		return err
	}
	chart.Y.Min, chart.Y.Max = 0, 1.2*chart.Y.Max // Leaves space for the legend.
	return chart.Save(7*vg.Inch, 3.5*vg.Inch, strings.TrimSuffix(path, ".csv")+".svg")
}

func parseSeries(rows [][]string, column int) (points plotter.XYs, err error) {
	for _, row := range rows {
		if row[column] == "" {
			continue
		}
		x, xErr := strconv.ParseFloat(row[0], 64)
		y, yErr := strconv.ParseFloat(row[column], 64)
		if err := errors.Join(xErr, yErr); err != nil {
			return nil, fmt.Errorf("row %q: %w", row, err)
		}
		points = append(points, plotter.XY{X: x, Y: y})
	}
	return points, nil
}
