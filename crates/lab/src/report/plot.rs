//! Line plots as inline SVG, so that a report is one file that needs nothing else.

use std::ops::Range;

use super::shown;

const WIDTH: f64 = 560.0;
const HEIGHT: f64 = 230.0;
const X_PIXELS: Range<f64> = 52.0..WIDTH - 16.0;
const Y_PIXELS: Range<f64> = HEIGHT - 34.0..10.0;
const COLOURS: [&str; 5] = ["#1b6ca8", "#d1495b", "#2a9d6f", "#e08e0b", "#7b5ea7"];

pub(super) struct Plot<'a> {
    pub(super) title: &'a str,
    pub(super) x_label: &'a str,
    /// Whether the y axis is logarithmic.
    pub(super) log: bool,
    pub(super) lines: Vec<(String, Vec<(f64, f64)>)>,
    /// Stretches of the x axis to shade, each with what it is.
    pub(super) bands: &'a [(String, Range<f64>)],
    /// A level to draw across.
    pub(super) target: Option<f64>,
}

struct Axis {
    ticks: Vec<f64>,
    log: bool,
    pixels: Range<f64>,
}

impl Plot<'_> {
    /// Empty if there is nothing to see.
    pub(super) fn render(&self) -> String {
        let points = || self.lines.iter().flat_map(|line| &line.1);
        if points().all(|point| point.1 == 0.0) {
            return String::new();
        }
        let x = Axis::linear(points().map(|point| point.0), X_PIXELS);
        let levels = points().map(|point| point.1).chain(self.target).filter(|it| it.is_finite());
        let y = if self.log { Axis::log(levels, Y_PIXELS) } else { Axis::linear(levels, Y_PIXELS) };
        let (mut svg, mut legend) = (self.backdrop(&x, &y), String::new());
        let drawn = self.lines.iter().zip(COLOURS).filter(|(line, _)| !line.1.is_empty());
        for ((name, points), colour) in drawn {
            legend += &format!(r#" <span style="color:{colour}">■ {}</span>"#, escape(name));
            let mut path = String::new();
            for &(along, level) in points {
                let (px, py) = (x.place(along), y.place(level));
                path += &format!("{px:.1},{py:.1} ");
                // A failure is infinitely slow, and is shown as a dot on the top edge.
                if level.is_infinite() {
                    svg += &format!(r#"<circle cx="{px:.1}" cy="{py:.1}" r="3" fill="{colour}"/>"#);
                }
            }
            svg += &format!(r#"<polyline points="{path}" stroke="{colour}"/>"#);
        }
        format!(
            r#"<figure><figcaption><b>{}</b>{legend}</figcaption><svg viewBox="0 0 {WIDTH} {HEIGHT}">{svg}</svg></figure>"#,
            self.title
        )
    }

    fn backdrop(&self, x: &Axis, y: &Axis) -> String {
        let (Range { start: left, end: right }, Range { start: bottom, end: top }) =
            (X_PIXELS, Y_PIXELS);
        let across = |level, class| {
            let at = y.place(level);
            format!(r#"<path class="{class}" d="M{left} {at:.1}H{right}"/>"#)
        };
        let mut svg = String::new();
        for (label, band) in self.bands {
            let (from, height) = (x.place(band.start), bottom - top);
            let width = (x.place(band.end) - from).max(1.5);
            svg += &format!(
                r#"<rect x="{from:.1}" y="{top}" width="{width:.1}" height="{height}"><title>{}</title></rect>"#,
                escape(label)
            );
        }
        for &tick in &y.ticks {
            let (at, label) = (y.place(tick) + 4.0, brief(tick));
            svg += &across(tick, "grid");
            svg += &format!(
                r#"<text x="{}" y="{at:.1}" text-anchor="end">{label}</text>"#,
                left - 6.0
            );
        }
        let middle = f64::midpoint(left, right);
        let labels = x.ticks.iter().map(|&tick| (x.place(tick), 15.0, brief(tick)));
        for (at, below, label) in labels.chain([(middle, 30.0, self.x_label.to_owned())]) {
            svg += &format!(
                r#"<text x="{at:.1}" y="{}" text-anchor="middle">{label}</text>"#,
                bottom + below
            );
        }
        svg + &self.target.map(|level| across(level, "target")).unwrap_or_default()
    }
}

impl Axis {
    fn linear(values: impl Iterator<Item = f64>, pixels: Range<f64>) -> Self {
        let most = values.fold(0.01, f64::max);
        let decade = 10_f64.powf((most / 7.0).log10().floor());
        let fits = |step: &f64| most / step <= 7.0;
        let step =
            [1.0, 2.0, 5.0].map(|it| it * decade).into_iter().find(fits).unwrap_or(10.0 * decade);
        let ticks = (0..=(most / step).ceil() as u32).map(|index| f64::from(index) * step);
        Self { ticks: ticks.collect(), log: false, pixels }
    }

    fn log(values: impl Iterator<Item = f64>, pixels: Range<f64>) -> Self {
        let widen =
            |(least, most): (f64, f64), value: f64| (least.min(value.max(0.1)), most.max(value));
        let (least, most) = values.fold((1.0, 10.0), widen);
        let powers = least.log10().floor() as i32..=most.log10().ceil() as i32;
        Self { ticks: powers.map(|power| 10_f64.powi(power)).collect(), log: true, pixels }
    }

    fn place(&self, value: f64) -> f64 {
        let (low, high) = (self.ticks[0], self.ticks[self.ticks.len() - 1]);
        let scale = |value: f64| if self.log { value.ln() } else { value };
        let share = (scale(value.clamp(low, high)) - scale(low)) / (scale(high) - scale(low));
        self.pixels.start + share * (self.pixels.end - self.pixels.start)
    }
}

fn brief(value: f64) -> String {
    match value {
        1e6.. => format!("{}M", shown(value / 1e6)),
        1e4.. => format!("{}k", shown(value / 1e3)),
        _ => shown(value),
    }
}

pub(super) fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
