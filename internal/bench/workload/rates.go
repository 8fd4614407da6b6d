package workload

import "math"

// ComputeImageRates returns each image's requests per second. In a closed loop
// they are relative weights instead. Ranks are assigned to images at random, so
// hosts and units are unevenly loaded.
func (w *Workload) ComputeImageRates() []float64 {
	weights := make([]float64, w.ImageCount)
	tailSums := make([]float64, w.ImageCount+1)
	for rank := w.ImageCount - 1; rank >= 0; rank-- {
		weights[rank] = math.Pow(float64(rank+1), -w.ImageZipf)
		tailSums[rank] = tailSums[rank+1] + weights[rank]
	}
	rates := make([]float64, w.ImageCount)
	remainingRate := w.OpsPerSecond
	for rank, imageIndex := range w.NewRandom("ranks").Perm(w.ImageCount) {
		rate := weights[rank]
		if w.IsOpenLoop() {
			rate *= remainingRate / tailSums[rank]
			if w.MaxImageOpsPerSecond > 0 {
				rate = min(rate, w.MaxImageOpsPerSecond)
			}
			remainingRate = max(0, remainingRate-rate)
		}
		rates[imageIndex] = rate
	}
	return rates
}

// drawZipfRank maps uniform, in [0, 1), to a rank below count. It inverts the
// integral of x^-exponent, which unlike rand.Zipf allows exponents up to 1.
func drawZipfRank(uniform, exponent float64, count int64) int64 {
	const lowest = 0.5
	highest := float64(count) + lowest
	x := lowest * math.Pow(highest/lowest, uniform)
	if power := 1 - exponent; power != 0 {
		x = math.Pow((1-uniform)*math.Pow(lowest, power)+uniform*math.Pow(highest, power), 1/power)
	}
	return min(int64(x-lowest), count-1)
}
