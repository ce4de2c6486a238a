// Generated from sdk/typescript by `npm run bundle`.
var it=new TextEncoder,Es=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),ot=56320,rt=/([\udc80-\udcff])/u;function k(s){
if(typeof s=="string")return s;try{return Es.decode(s)}catch{return Array.from(s,t=>String.fromCharCode(t<128?t:ot+t)).join(
"")}}function at(s){if(typeof s!="string")return s;if(!rt.test(s))return it.encode(s);let e=s.split(rt);return Uint8Array.
from(e.flatMap((t,n)=>n%2?t.charCodeAt(0)-ot:[...it.encode(t)]))}var U=new Uint8Array;var I={equal:0,not_equal:1,less:2,less_or_equal:3,greater:4,greater_or_equal:5},ht={unknown:0,retry:1,refused:2},K={put:0,
deleted:1,partition_deleted:2},q={unspecified:0,overloaded:1,not_serving:2,unavailable:3,timed_out:4,too_many_watches:5,
unreachable:6,too_many_connections:7,not_placed:8,bad_token:10,token_expired:11,token_revoked:12,forbidden:13,no_such_keyspace:20,
no_such_partition:21,no_such_site:22,no_such_route:23,keyspace_exists:24,cannot_place:25,overtaken:26,pinned:27,catalog_full:28,
unsafe_change:29,malformed:30,bad_name:31,empty_key:32,key_too_large:33,value_too_large:34,too_many_steps:35,transaction_too_large:36,
request_too_large:37,partition_full:38,not_an_integer:39,overflow:40,results_full:41,bad_request_id:50,request_id_reused:51,
request_id_from_future:52,request_id_expired:53,changes_gone:54,finished:55};var ut=1;function dt(s,e){return s.text(1,e.token),s.text(2,e.site),s.bool(3,e.inParts),s}function Te(s,e){for(let t of e.
calls??[])s.message(1,()=>V(s,t));return s.bool(2,e.ping),s.uint(3,e.demand),s}function ft(s,e){return s.text(1,e.keyspace),
s.bytes(2,e.partition),s.bytes(3,e.key),s.bytes(4,e.value),s.uint64(5,e.version),s}function V(s,e){return s.uint(1,e.tag),
s.uint32(2,e.timeoutMs),"get"in e&&s.message(3,()=>_s(s,e.get)),"put"in e&&s.message(4,()=>ks(s,e.put)),"delete"in e&&s.
message(5,()=>bs(s,e.delete)),"scan"in e&&s.message(6,()=>vs(s,e.scan)),"transact"in e&&s.message(7,()=>lt(s,e.transact)),
"outcome"in e&&s.message(8,()=>As(s,e.outcome)),"watch"in e&&s.message(9,()=>Rs(s,e.watch)),"createPartition"in e&&s.message(
10,()=>Ts(s,e.createPartition)),"deletePartition"in e&&s.message(11,()=>Is(s,e.deletePartition)),"expirePartition"in e&&
s.message(12,()=>Ls(s,e.expirePartition)),"locate"in e&&s.message(13,()=>Cs(s,e.locate)),"move"in e&&s.message(14,()=>qs(
s,e.move)),"pin"in e&&s.message(15,()=>Ps(s,e.pin)),"count"in e&&s.message(20,()=>Ns(s,e.count)),"issuePartition"in e&&s.
message(17,()=>Os(s,e.issuePartition)),"trade"in e&&s.message(21,()=>$s(s,e.trade)),s.bool(16,e.trace),s}function _s(s,e){
return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.key),s}function ks(s,e){return s.text(1,e.keyspace),s.bytes(
2,e.partition),s.bytes(3,e.requestId),s.bytes(4,e.key),s.bytes(5,e.value),s.uint(6,e.ttlMs),s}function bs(s,e){return s.
text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.requestId),s.bytes(4,e.key),s}function vs(s,e){return s.text(1,e.keyspace),
s.bytes(2,e.partition),s.bytes(3,e.start),s.optionalBytes(4,e.end),s.bytes(5,e.prefix),s.uint32(6,e.limit),s.bool(7,e.reverse),
s}function lt(s,e){s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.requestId);for(let t of e.conditions??[])s.message(
4,()=>Bs(s,t));for(let t of e.actions??[])s.message(5,()=>pt(s,t));return s}function As(s,e){return s.text(1,e.keyspace),
s.bytes(2,e.partition),s.bytes(3,e.requestId),s}function Rs(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(
3,e.prefix),s.uint64(4,e.after),s}function Ts(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.text(3,e.site),s}
function Is(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.requestId),s}function Ls(s,e){return s.text(
1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.requestId),s.uint(4,e.ttlMs),s}function Cs(s,e){return s.text(1,e.keyspace),
s.bytes(2,e.partition),s}function qs(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.text(3,e.site),s.uint(4,e.
moveId),s}function Ps(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),"site"in e&&s.text(3,e.site),s.uint(4,e.moveId),
s}function Ns(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.start),s.optionalBytes(4,e.end),s.bytes(
5,e.prefix),s}function Os(s,e){s.text(1,e.keyspace),s.bytes(2,e.prefix),s.bytes(3,e.requestId),s.text(4,e.zone),s.uint(5,
e.lifetimeMs);for(let t of e.actions??[])s.message(6,()=>pt(s,t));return s}function $s(s,e){s.bytes(1,e.requestId);for(let t of e.
parts??[])s.message(2,()=>lt(s,t));return s}function Bs(s,e){return s.bytes(1,e.key),s.uint(2,e.compare),"exists"in e&&s.
bool(3,e.exists),"version"in e&&s.uint64(4,e.version),"value"in e&&s.bytes(5,e.value),"integer"in e&&s.sint64(6,e.integer),
s}function pt(s,e){return"put"in e&&s.message(1,()=>Ds(s,e.put)),"delete"in e&&s.message(2,()=>Us(s,e.delete)),"add"in e&&
s.message(3,()=>Hs(s,e.add)),"get"in e&&s.message(4,()=>zs(s,e.get)),"max"in e&&s.message(5,()=>Fs(s,e.max)),"deleteRang\
e"in e&&s.message(6,()=>Gs(s,e.deleteRange)),s}function Ds(s,e){return s.bytes(1,e.key),s.bytes(2,e.value),s.uint(3,e.ttlMs),
s}function Us(s,e){return s.bytes(1,e.key),s}function Hs(s,e){return s.bytes(1,e.key),s.sint64(2,e.delta),s}function zs(s,e){
return s.bytes(1,e.key),s}function Fs(s,e){return s.bytes(1,e.key),s.sint64(2,e.value),s}function Gs(s,e){return s.bytes(
1,e.start),s.optionalBytes(2,e.end),s.bytes(3,e.prefix),s.uint32(4,e.limit),s}function gt(s){let e={replies:[],catalogVersion:0,
avoid:!1,pong:!1,callLimit:0,maxWaitMs:0,slow:!1,receiving:!1,minTimeMs:0,destinationLimit:0,part:U,lastPart:U,error:void 0};
for(let t;t=s.next();)t===1?e.replies.push(s.message(js)):t===2?e.catalogVersion=s.uint():t===3?e.avoid=s.bool():t===4?e.
pong=s.bool():t===5?e.callLimit=s.uint():t===6?e.maxWaitMs=s.uint():t===7?e.slow=s.bool():t===8?e.receiving=s.bool():t===
9?e.minTimeMs=s.uint():t===10?e.destinationLimit=s.uint():t===13?e.part=s.bytes():t===14?e.lastPart=s.bytes():t===15&&(e.
error=s.message(Ie));return e}function mt(s){let e={keyspace:"",partition:"",key:"",value:U,version:0n};for(let t;t=s.next();)
t===1?e.keyspace=s.text():t===2?e.partition=s.text():t===3?e.key=s.text():t===4?e.value=s.bytes():t===5&&(e.version=s.uint64());
return e}function js(s){let e={tag:0,error:void 0,get:void 0,write:void 0,scan:void 0,outcome:void 0,watch:void 0,location:void 0,
count:void 0,issued:void 0,trace:[],successor:void 0};for(let t;t=s.next();)t===1?e.tag=s.uint():t===2?e.error=s.message(
Ie):t===3?e.get=s.message(Ys):t===4?e.write=s.message(Le):t===5?e.scan=s.message(Ws):t===6?e.outcome=s.message(Ks):t===7?
e.watch=s.message(Vs):t===8?e.location=s.message(Xs):t===12?e.count=s.message(Zs):t===9?e.issued=s.message(Js):t===15?e.
trace.push(s.message(Qs)):t===14&&(e.successor=s.uint());return e}function Ie(s){let e={reason:0,fate:0,message:"",leader:void 0,
requestId:"",retryAfterMs:0};for(let t;t=s.next();)t===1?e.reason=s.uint():t===2?e.fate=s.uint():t===3?e.message=s.text():
t===4?e.leader=s.uint():t===5?e.requestId=s.text():t===6&&(e.retryAfterMs=s.uint());return e}function Ys(s){let e={version:0n,
leader:void 0,item:void 0};for(let t;t=s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===3&&(e.item=s.message(
Ce));return e}function Le(s){let e={version:0n,leader:void 0,applied:!1,failedCondition:void 0,results:[]};for(let t;t=s.
next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===5?e.applied=s.bool():t===3?e.failedCondition=s.uint():t===
4&&e.results.push(s.message(en));return e}function Ws(s){let e={version:0n,leader:void 0,items:[],next:void 0};for(let t;t=
s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===3?e.items.push(s.message(Ce)):t===4&&(e.next=s.text());
return e}function Ks(s){let e={version:0n,leader:void 0,written:void 0,rejected:void 0};for(let t;t=s.next();)t===1?e.version=
s.uint64():t===2?e.leader=s.uint():t===3?e.written=s.message(Le):t===4&&(e.rejected=s.message(Ie));return e}function Vs(s){
let e={through:0n,leader:void 0,changes:[]};for(let t;t=s.next();)t===1?e.through=s.uint64():t===2?e.leader=s.uint():t===
3&&e.changes.push(s.message(tn));return e}function Xs(s){let e={version:0n,leader:0,site:"",zone:"",bytes:0,ballot:void 0,
liveIntents:[],electionZones:[],whole:!1,pinned:void 0,moves:[],resultBytes:0};for(let t;t=s.next();)t===1?e.version=s.uint64():
t===2?e.leader=s.uint():t===3?e.site=s.text():t===4?e.zone=s.text():t===5?e.bytes=s.uint():t===6?e.ballot=s.message(wt):
t===7?e.liveIntents.push(s.message(sn)):t===8?e.electionZones.push(s.text()):t===9?e.whole=s.bool():t===10?e.pinned=s.text():
t===11?e.moves.push(s.message(nn)):t===12&&(e.resultBytes=s.uint());return e}function Zs(s){let e={version:0n,leader:void 0,
count:0};for(let t;t=s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===3&&(e.count=s.uint());return e}function Js(s){
let e={partition:"",endsAtMs:0,write:void 0};for(let t;t=s.next();)t===1?e.partition=s.text():t===2?e.endsAtMs=s.uint():
t===3&&(e.write=s.message(Le));return e}function Qs(s){let e={stage:0,micros:0};for(let t;t=s.next();)t===1?e.stage=s.uint():
t===2&&(e.micros=s.uint());return e}function Ce(s){let e={key:"",value:U,version:0n,expiresAtMs:void 0};for(let t;t=s.next();)
t===1?e.key=s.text():t===2?e.value=s.bytes():t===3?e.version=s.uint64():t===4&&(e.expiresAtMs=s.uint());return e}function en(s){
let e={existed:void 0,sum:void 0,got:void 0,max:void 0,deletedRange:void 0};for(let t;t=s.next();)t===1?e.existed=s.bool():
t===2?e.sum=s.sint64():t===3?e.got=s.message(rn):t===4?e.max=s.message(on):t===5&&(e.deletedRange=s.message(an));return e}
function tn(s){let e={version:0n,edits:[]};for(let t;t=s.next();)t===1?e.version=s.uint64():t===2&&e.edits.push(s.message(
cn));return e}function wt(s){let e={generation:0,round:0,candidate:0,hop:0};for(let t;t=s.next();)t===1?e.generation=s.uint():
t===2?e.round=s.uint():t===3?e.candidate=s.uint():t===4&&(e.hop=s.uint());return e}function sn(s){let e={ballot:void 0,dataGroups:[],
witnessGroups:[]};for(let t;t=s.next();)t===1?e.ballot=s.message(wt):t===2?e.dataGroups.push(s.message(ct)):t===3&&e.witnessGroups.
push(s.message(ct));return e}function nn(s){let e={unixMs:0,from:0,to:0,cause:0};for(let t;t=s.next();)t===1?e.unixMs=s.
uint():t===2?e.from=s.uint():t===3?e.to=s.uint():t===4&&(e.cause=s.uint());return e}function rn(s){let e={item:void 0};for(let t;t=
s.next();)t===1&&(e.item=s.message(Ce));return e}function on(s){let e={value:0n,raised:!1};for(let t;t=s.next();)t===1?e.
value=s.sint64():t===2&&(e.raised=s.bool());return e}function an(s){let e={count:0,more:!1};for(let t;t=s.next();)t===1?
e.count=s.uint():t===2&&(e.more=s.bool());return e}function cn(s){let e={kind:0,key:"",value:U,expired:!1,expiresAtMs:void 0};
for(let t;t=s.next();)t===1?e.kind=s.uint():t===2?e.key=s.text():t===3?e.value=s.bytes():t===4?e.expired=s.bool():t===5&&
(e.expiresAtMs=s.uint());return e}function ct(s){let e={nodes:[]};for(let t;t=s.next();)t===1&&s.packed(()=>e.nodes.push(
s.uint()));return e}var p=class extends Error{name="EdgewardError";reason;fate;requestId;birthZone;retryAfterMs;constructor({reason:e,fate:t,
message:n,requestId:i,birthZone:r,retryAfterMs:o,cause:a}){super(n,a===void 0?void 0:{cause:a}),this.reason=e,this.fate=
t,this.requestId=i,this.birthZone=r,this.retryAfterMs=o}},w=(s,e)=>({reason:s,fate:"retry",message:e}),S=(s,e)=>({reason:s,
fate:"refused",message:e}),H=s=>({...w("aborted","the call was aborted"),cause:s.reason});function z(s,e,t){if(!(s instanceof
p))throw s;let{reason:n,fate:i,retryAfterMs:r,cause:o}=s,{message:a,requestId:c}=s;if(i!=="unknown"){if(!e||hn(n))throw s;
a+="; an earlier call with this request ID may have applied",c=e}let u={reason:n,message:a,requestId:c,birthZone:t,retryAfterMs:r,
cause:o};throw new p({...u,fate:"unknown"})}function hn(s){let e=q[s];return e>=q.unsafe_change&&e<=q.request_id_reused}
var X=(s,e)=>s instanceof p&&s.reason===e;var Z=class{key;value;version;expiresAt;constructor(e,t,n,i){this.key=e,this.value=t,this.version=n,this.expiresAt=i}get text(){
return k(this.value)}get integer(){let{text:e}=this;if(!/^[-+]?\d+$/.test(e))throw new SyntaxError(`${this.key} does not\
 hold an integer`);return BigInt(e)}},J=["unknown","retry","link","admission","turn","lookup","creation","redirect","for\
ward","handoff","election","sync","replication","reply"];var Q=class{#e;#t=new Map;#s;#i={};constructor(e){this.#e=e}onSent(e,t){this.#t.set(t,e)}onReply(e,t,n,i){let r=this.#t.
get(t);if(r===void 0)return;let o=this.#s&&this.#s.at<=r?this.#s:void 0;o||(this.#i={}),this.#s={node:n,at:e},this.#n("r\
etry",r-(o?.at??this.#e));let a=Object.values(i??{}).reduce((c,u)=>c+u,0);this.#n(i?"link":"unknown",e-r-a);for(let c of J)
this.#n(c,i?.[c]??0)}get trace(){return this.#s&&{node:this.#s.node,stages:this.#i}}#n(e,t){t>0&&(this.#i[e]=(this.#i[e]??
0)+t)}};var un=1e3,dn=2e3,fn=500,ln=4096,pn=4,gn=250,qe=256;function P(s,e){let t=`${s}/${e}`,n=2166136261;for(let i=0;i<t.length;i++)
n=Math.imul(n^t.charCodeAt(i),16777619);return{keyspace:s,name:t,hash:n>>>2}}var Pe=s=>w("overloaded",`n${s} had no room\
 for the call in time`),xt=s=>Math.floor(s/qe),ee=class{serial;kind;route;place="resting";node=-1;waitingSince;leaving;destination="";#e;#t;wasRetried=!1;#s;#i=0;#n=0;#r;constructor(e,t,n){
this.serial=t,this.kind=n.kind,this.route=n.route,this.#s=e+n.timeoutMs,this.waitingSince=e,this.#e=n,this.#t=n.onTrace&&
this.kind!=="watch"?new Q(e):void 0}get deadline(){return this.#s}get cutoff(){return this.#s-Math.min(fn,this.#e.timeoutMs/
10)}get mayHedgeStall(){return this.#i<=1&&this.#e.request.length<ln}get hasError(){return this.#r!==void 0}get retryNeed(){
if(this.kind!=="watch")return this.#i<=1?"firstRetry":"laterRetry"}get backoffMs(){return Math.min(pn*2**this.#i,gn)}renew(e){
return!this.#e.isPatient||e<this.cutoff?!1:(this.#s=e+this.#e.timeoutMs,!0)}excuse(e){this.#e.isPatient&&(this.#s+=e)}hasTimeLeft(e,t){
return this.#i>0?!0:this.#s-e>=Math.min(t,this.#e.timeoutMs*3/4)}mayHedge(e){return(this.kind==="read"||this.kind==="wri\
te")&&e<this.cutoff}overdueAt(e){let t=e+un*2**(this.#i-1);return this.mayHedge(t)?t:this.deadline}beginAttempt(e,t,n){let{
request:i,timeoutMs:r}=this.#e;e-this.waitingSince>r/2&&(this.#r??=Pe(t)),this.place="sent",this.node=t,this.#i++,this.#n++,
this.#t?.onSent(e,this.#o);let o=this.deadline-e,a=Math.min(dn,o/3)+2*n,c=Math.floor(Math.max(o-a,o/4,1));return{tag:this.#o,
timeoutMs:c,request:i,isTraced:this.#t!==void 0}}onReply(e,t,{tag:n,stages:i}){return this.#t?.onReply(e,n,t,i),this.place===
"sent"&&n===this.#o}onError(e){e.fate!=="unknown"&&this.#n--,this.#r=e}succeed(e){this.#a(),this.#e.resolve(e)}fail(e){this.
abandon(this.#r??e)}abandon(e){if(this.#n>0&&(this.kind==="write"||this.kind==="placement")){let t=e.fate==="unknown"?"":
"; an attempt may yet apply",{requestId:n}=this.#e;e={...e,fate:"unknown",message:e.message+t,requestId:n}}else e.fate===
"unknown"&&e.reason!=="request_id_expired"&&(e={...e,fate:"retry"});this.#a(),this.#e.reject(new p(e))}get#o(){return this.
serial*qe+this.#i%qe}#a(){this.place="ended";let e=this.#t?.trace;e&&queueMicrotask(()=>this.#e.onTrace?.(e))}};var Ne=s=>({test:"exists",key:s,exists:!0}),Oe=s=>({test:"exists",key:s,exists:!1});function Mt(s,e,t){return{test:"vers\
ion",key:s,is:e,operand:t}}function te(s,e,t){return{kind:"put",key:s,value:e,ttlMs:t?.ttlMs}}var $e=s=>({kind:"remove",key:s}),St=(s,e)=>({kind:"a\
dd",key:s,delta:e});var se=0,mn=1,F=2,wn=5,yn=10,Et=4096,xn=1<<18,Mn=/[\ud800-\udfff]/u,L=class{#e=new Uint8Array(Et);#t=0;get length(){return this.#t}uint(e,t){
if(t===void 0)return this;if(!Number.isSafeInteger(t)||t<0)throw new RangeError(`${t} is not a whole number of zero or m\
ore`);return this.#i(e,se),this.#n(t),this}uint32(e,t){return t===void 0?this:this.uint(e,Math.min(t,4294967295))}bool(e,t){
return t===void 0?this:this.uint(e,t?1:0)}uint64(e,t){if(t===void 0)return this;if(BigInt.asUintN(64,t)!==t)throw new RangeError(
`${t} is not a version`);for(this.#i(e,se);t>0x7fn;t>>=7n)this.#e[this.#t++]=Number(t&0x7fn)|128;return this.#e[this.#t++]=
Number(t),this}sint64(e,t){if(typeof t=="number"&&!Number.isSafeInteger(t))throw new RangeError(`${t} is not a safe inte\
ger: use a bigint`);let n=BigInt(t);if(BigInt.asIntN(64,n)!==n)throw new RangeError(`${n} is beyond 64 bits`);return this.
uint64(e,n<<1n^n>>63n)}text(e,t){if(typeof t!="string")throw new TypeError(`expected a string, and got ${typeof t}`);if(!Mn.
test(t))return this.bytes(e,t);throw new p(S("malformed",`${JSON.stringify(t)} is not valid Unicode`))}optionalBytes(e,t){
return t===void 0?this:this.bytes(e,t)}bytes(e,t){if(typeof t=="string"&&this.#s(e,t))return this;let n=at(t);if(!ArrayBuffer.
isView(n)||n.BYTES_PER_ELEMENT!==1)throw new TypeError(`expected a string or a Uint8Array, and got ${typeof t}`);return this.#i(
e,F),this.#n(n.length),this.raw(n)}raw(e){return this.#r(e.length),this.#e.set(e,this.#t),this.#t+=e.length,this}message(e,t){
this.#i(e,F);let n=++this.#t;t(this);let i=this.#t-n,r=0;for(let o=i>>>7;o>0;o>>>=7)r++;return r>0&&(this.#r(r),this.#e.
copyWithin(n+r,n,n+i)),this.#t=n-1,this.#n(i),this.#t+=i,this}take(){let e=this.#e.slice(0,this.#t);return this.clear(),
e}clear(){this.#t=0,this.#e.length>xn&&(this.#e=new Uint8Array(Et))}#s(e,t){if(t.length>127)return!1;let n=this.#t;this.#i(
e,F),this.#n(t.length),this.#r(t.length);for(let i=0;i<t.length;i++){let r=t.charCodeAt(i);if(r>127)return this.#t=n,!1;
this.#e[this.#t++]=r}return!0}#i(e,t){this.#r(2*yn),this.#n(e<<3|t)}#n(e){for(;e>127;e=Math.floor(e/128))this.#e[this.#t++]=
e%128|128;this.#e[this.#t++]=e}#r(e){if(this.#t+e<=this.#e.length)return;let t=new Uint8Array(Math.max(2*this.#e.length,
this.#t+e));t.set(this.#e),this.#e=t}},Be=new L;function G(s){return Be.clear(),s(Be),Be.take()}var N=class{#e;#t=0;#s;#i=-1;#n=se;constructor(e){
this.#e=new Uint8Array(e.buffer,e.byteOffset,e.length),this.#s=e.length}next(){if(this.#t===this.#i&&this.#r(),this.#t===
this.#s)return 0;let e=this.uint();if(e<8||e>4294967295)throw new RangeError("a field has no valid number");return this.#n=
e&7,this.#i=this.#t,e>>>3}uint(){for(let e=0,t=1;t<2**64;t*=128){let n=this.#e[this.#o(1)];if(e+=(n&127)*t,n<128)return e}
throw new RangeError("an integer is too long")}bool(){return this.uint()!==0}uint64(){let e=this.#t,t=this.uint();return Number.
isSafeInteger(t)?BigInt(t):this.#e.subarray(e,this.#t).reduceRight((i,r)=>i<<7n|BigInt(r&127),0n)}sint64(){let e=this.uint64();
return e>>1n^-(e&1n)}bytes(){return this.#e.slice(this.#o(this.uint()),this.#t)}text(){return k(this.#e.subarray(this.#o(
this.uint()),this.#t))}message(e){let t=this.#s,n=this.#o(this.uint()),i=this.#t;this.#t=n,this.#s=i;let r=e(this);return this.#t=
i,this.#s=t,r}packed(e){if(this.#n!==F)return e();this.message(()=>{for(;this.#t<this.#s;)e()})}#r(){if(this.#n===se)this.
uint();else if(this.#n===F)this.#o(this.uint());else if(this.#n===mn)this.#o(8);else if(this.#n===wn)this.#o(4);else throw new RangeError(
"a field has an unknown type")}#o(e){if(e>this.#s-this.#t)throw new RangeError("the message is cut short");return this.#t+=
e,this.#t-e}};function De({keyspace:s,name:e,key:t,value:n,version:i}){return G(r=>ft(r,{keyspace:s,partition:e,key:t,value:n??"",version:i}))}
function _t(s){let{partition:e,...t}=mt(new N(s));return{...t,name:e}}var oe="~transfer/out/",j="~transfer/in/",Sn={missing:"the item is not in the source, or changed while the transfer bega\
n",occupied:"the destination's key is in use",not_begun:"the transfer did not begin",blocked:"the destination's key came\
 into use: free it, or finish the transfer with another",destination_finished:"the destination has finished, so the item\
 may never have arrived",interrupted:"the transfer was interrupted, so finish the source's unfinished transfers"},v=class extends Error{name="\
TransferError";reason;constructor(e,t){super(Sn[e]+(t?`: ${t.message}`:""),t&&{cause:t}),this.reason=e}},ne=class{id;source;destination;key;value;constructor(e,t,n,i,r){
this.id=e,this.source=t,this.destination=n,this.key=i,this.value=r}async finish({as:e=this.key,...t}={}){let n=ae(t),i=j+
this.id,r=[Ne(i),Oe(e)],o=this.destination.transact([$e(i),te(e,this.value)],{...n,when:r}),a=await ie(o).catch(re("inte\
rrupted"));if(a?.applied===!1&&a.failedCondition===1)throw new v("blocked");if(await ie(this.source.delete(oe+this.id,n)).
catch(re("interrupted")),!a)throw new v("destination_finished")}};async function kt(s,e,t,n){let i=await s.get(e,n).catch(
re("not_begun"));if(!i)throw new v("missing");await(await Ue(s,i,t,n)).finish(n)}async function Ue(s,e,t,n){let[i,r,o]=[
s.newRequestId(),k(n.as??e.key),ae(n)],a=Uint8Array.from(e.value),c=De({...s,key:e.key,version:e.version});if(!(await t.
transact([te(j+i,c)],{...o,when:[Oe(r)]}).catch(re("not_begun"))).applied)throw new v("occupied");let h=De({...t,key:r,value:a}),
f=[Ne(e.key),Mt(e.key,"==",e.version)],l=new v("missing");try{if((await s.transact([$e(e.key),te(oe+i,h)],{...o,when:f})).
applied)return new ne(i,s,t,r,a)}catch(d){if(!(d instanceof p))throw d;if(d.fate==="unknown")throw new v("interrupted",d);
l=new v("not_begun",d)}throw await t.delete(j+i,o).catch(()=>{}),l}async function bt(s,e){let t=[];for await(let{id:n,record:i}of At(
s,oe,e))t.push(new ne(n,s,s.sibling(i),i.key,i.value));return t}async function vt(s,e){let t=ae(e),n=0;for await(let{id:i,
record:r}of At(s,j,t)){let o=s.sibling(r);if((await ie(o.get(r.key,t)))?.version===r.version)continue;let c=o.get(oe+i,t).
then(u=>!u);await ie(c)&&(await s.delete(j+i,t),n++)}return n}async function*At(s,e,t){for await(let{key:n,value:i}of s.
scan({...ae(t),prefix:e})){let r;try{r=_t(i)}catch{throw new p(S("malformed",`${n} in ${s} is not a transfer's record`))}
yield{id:n.slice(e.length),record:r}}}var ae=({signal:s,timeoutMs:e,onTrace:t})=>({signal:s,timeoutMs:e,onTrace:t});function ie(s){
return s.catch(e=>X(e,"finished")?void 0:Promise.reject(e))}function re(s){return e=>{throw e instanceof p?new v(s,e):e}}var _n=8e3,kn=200,bn=1e3,vn=3;async function*He(s,e){let{prefix:t,signal:n}=e,{after:i}=e,r=()=>s.step(t,i,{signal:n,timeoutMs:_n});
for(;;){let{through:o,changes:a}=await It(s,n,r);(i===void 0||o>i)&&(i=o),yield{through:i,changes:a}}}async function ze(s,e,t=n=>n()){
let{prefix:n,signal:i}=e,r=new Map,o=u=>t(()=>s.step(n,u,{signal:i})),a,c;do{await o();let u=await t(()=>s.page({prefix:n,
start:c},bn,i));for(let h of u.items)r.set(h.key,h);for(a??=u.version;a<u.version;){let{through:h,changes:f}=await o(a);
Tt(r,f),h>a&&(a=h)}c=u.next}while(c!==void 0);return{version:a,items:r}}async function*Rt(s,e){let{signal:t}=e;for(let n=1;;n++)
try{let i=await ze(s,e,r=>It(s,t,r));n=0,yield i;for await(let{through:r,changes:o}of He(s,{...e,after:i.version}))o.length!==
0&&(i={version:r,items:Tt(new Map(i.items),o)},yield i)}catch(i){if(!X(i,"changes_gone")||n===vn)throw i}}function Tt(s,e){
for(let t of e.flatMap(n=>n.edits))t.kind==="put"?s.set(t.key,t.item):t.kind==="deleted"?s.delete(t.key):s.clear();return s}
async function It(s,e,t){for(;;){try{return await t()}catch(n){if(!(n instanceof p&&n.fate!=="refused")||n.reason==="abo\
rted")throw n}await s.pause(kn,e)}}var Rn=(8<<20)-128,Tn=65472,In={"==":I.equal,"!=":I.not_equal,"<":I.less,"<=":I.less_or_equal,">":I.greater,">=":I.greater_or_equal};
function y(s){let e=G(t=>V(t,s));if(e.length>Rn)throw new p(S("request_too_large",`${e.length} bytes are too many`));return e}
var Lt=({keyspace:s,name:e},t)=>y({get:{keyspace:s,partition:e,key:t}}),Fe=({keyspace:s,name:e},t,n,i)=>y({scan:{keyspace:s,
partition:e,limit:n,reverse:i,...je(t)}}),Ct=({keyspace:s,name:e},t)=>y({count:{keyspace:s,partition:e,...je(t)}}),qt=({
keyspace:s,name:e},t)=>y({outcome:{keyspace:s,partition:e,requestId:t}}),Pt=({keyspace:s,name:e},t="",n)=>y({watch:{keyspace:s,
partition:e,prefix:t,after:n}}),Nt=({keyspace:s,name:e},t,n,i,r)=>y({put:{keyspace:s,partition:e,requestId:t,key:n,value:i,
ttlMs:ce(r)}}),Ot=({keyspace:s,name:e},t,n)=>y({delete:{keyspace:s,partition:e,requestId:t,key:n}});function $t({keyspace:s,
name:e},t,n,i){We(n.length+i.length);let[r,o]=[n.map(Zt),i.map(Ye)];return y({transact:{keyspace:s,partition:e,requestId:t,
conditions:r,actions:o}})}function Bt(s,e){let t=e.map(n=>({keyspace:n.in.keyspace,partition:n.in.name,requestId:"",conditions:(n.
when??[]).map(Zt),actions:(n.do??[]).map(Ye)}));return We(t.reduce((n,i)=>n+1+i.conditions.length+i.actions.length,0)),y(
{trade:{requestId:s,parts:t}})}function Dt({keyspace:s,name:e},t,n,i,r){We(r.length);let[o,a]=[ce(i),r.map(Ye)];return y(
{issuePartition:{keyspace:s,prefix:e,requestId:t,zone:n,lifetimeMs:o,actions:a}})}var Ut=({keyspace:s,name:e},t)=>y({deletePartition:{
keyspace:s,partition:e,requestId:t}}),Ht=({keyspace:s,name:e},t,n)=>y({expirePartition:{keyspace:s,partition:e,requestId:t,
ttlMs:ce(n)}}),zt=({keyspace:s,name:e},t)=>y({createPartition:{keyspace:s,partition:e,site:t}}),Ft=({keyspace:s,name:e})=>y(
{locate:{keyspace:s,partition:e}}),Ge=()=>1+Math.floor(Math.random()*2**52),Gt=({keyspace:s,name:e},t)=>y({move:{keyspace:s,
partition:e,site:t,moveId:Ge()}}),jt=({keyspace:s,name:e},t)=>y({pin:{keyspace:s,partition:e,site:t,moveId:Ge()}}),Yt=({
keyspace:s,name:e})=>y({pin:{keyspace:s,partition:e,moveId:Ge()}}),Wt=(s,e,t)=>G(n=>dt(n,{token:s,site:e,inParts:t}));function Kt(s,{
tag:e,timeoutMs:t,request:n,isTraced:i}){s.message(ut,r=>V(r,{tag:e,timeoutMs:t,trace:i||void 0}).raw(n))}var Vt=s=>Te(s,
{ping:!0}),Xt=(s,e)=>Te(s,{demand:e}),je=({start:s="",end:e,prefix:t=""})=>({start:s,end:e,prefix:t});function Zt(s){let{
key:e}=s;if(s.test==="exists")return{key:e,exists:s.exists};let t=In[s.is];if(t===void 0)throw new RangeError(`${s.is} i\
s not a comparison`);switch(s.test){case"version":return{key:e,compare:t,version:s.operand};case"value":return{key:e,compare:t,
value:s.operand};case"integer":return{key:e,compare:t,integer:s.operand}}}function Ye(s){switch(s.kind){case"put":return{
put:{key:s.key,value:s.value,ttlMs:ce(s.ttlMs)}};case"remove":return{delete:s};case"add":return{add:s};case"get":return{
get:s};case"max":return{max:s};case"removeRange":return{deleteRange:{limit:Ln(s.limit),...je(s)}}}}function We(s){if(!(s<=
Tn))throw new p(S("too_many_steps",`${s} steps are too many`))}function ce(s){if(s!==void 0){if(typeof s!="number"||s<0)
throw new RangeError(`${s} is not a time in milliseconds`);return Math.ceil(s)}}function Ln(s){if(s===void 0||typeof s==
"number"&&s>=1)return s;throw new RangeError(`${s} is not a limit: it must be at least 1`)}var Cn=1e3,he=class s{keyspace;name;#e;#t;constructor(e,t,n){this.keyspace=t,this.name=n,this.#e=e,this.#t=P(t,n)}toString(){
return this.#t.name}async get(e,t){return(await this.lookUp(e,t)).item}async lookUp(e,t){return this.#n("read",Lt(this,e),
t)}scan(e={}){return this.#s(Y(e))}async*#s(e){let{limit:t=1/0,start:n,end:i}=e;for(;t>0;){let r=Math.min(t,Cn),{items:o,
next:a}=await this.page({...e,start:n,end:i,limit:r});if(yield*o,a===void 0)return;t-=o.length,e.reverse?i=a:n=a}}async page(e={}){
let t=Fe(this,e,e.limit,e.reverse);return this.#n("read",t,e)}async count(e={}){return(await this.#n("read",Ct(this,e),e)).
count}async put(e,t,n){return this.#r(n,i=>Nt(this,i,e,t,n?.ttlMs))}async delete(e,t){let n=await this.#r(t,i=>Ot(this,i,
e));return n.applied&&n.results[0]===!0}async add(e,t,n){return(await this.transact([St(e,t)],n)).results[0]}async transact(e,t){
return this.#r(t,n=>$t(this,n,t?.when??[],e))}async outcome(e,t){let n=qt(this,e),{written:i,rejected:r}=await this.#n("\
read",n,t);return r?{applied:!1,rejection:new p(r)}:i}async destroy(e){return this.#r(e,t=>Ut(this,t))}async expireIn(e,t){
return this.#r(t,n=>Ht(this,n,e??void 0))}watch(e){return qn(this.updates(e))}updates(e={}){return He(this.#i,Y(e))}snapshot(e={}){
return ze(this.#i,Y(e))}mirror(e={}){return Rt(this.#i,Y(e))}async create(e=this.#e.dispatcher.identity.site,t){return this.#n(
"placement",zt(this,e),t)}async locate(e){return this.#n("read",Ft(this),e)}async moveTo(e,t){return this.#n("placement",
Gt(this,e),t)}async pin(e,t){return this.#n("placement",jt(this,e),t)}async unpin(e){return this.#n("placement",Yt(this),
e)}transfer(e,t,n={}){return kt(this,e,t,Y(n))}beginTransfer(e,t,n={}){return Ue(this,e,t,n)}unfinishedTransfers(e={}){return bt(
this,e)}sweepTickets(e={}){return vt(this,e)}sibling({keyspace:e,name:t}){return new s(this.#e,e,t)}newRequestId(){return this.#e.
newRequestId()}get#i(){return{page:(e,t,n)=>this.#n("read",Fe(this,e,t),{signal:n,isPatient:!0}),step:(e,t,n)=>this.#n("\
watch",Pt(this,e,t),n),pause:(e,t)=>this.#e.pause(e,t)}}#n(e,t,n){return this.#e.call(e,this.#t,t,n)}#r(e,t){let n=e?.requestId,
i=n||this.#e.newRequestId(),r=this.#e.call("write",this.#t,t(i),e,i);return n?r.catch(o=>z(o,n)):r}};function Y(s){let e=d=>d instanceof
Uint8Array?k(d):d,{prefix:t,start:n,end:i,as:r,reverse:o,limit:a,after:c,signal:u,timeoutMs:h,onTrace:f}=s;return{...{prefix:e(
t),start:e(n),end:e(i),as:e(r)},reverse:o,limit:a,after:c,signal:u,timeoutMs:h,onTrace:f}}async function*qn(s){for await(let{
changes:e}of s)yield*e}var ue=class{#e;constructor(e){this.#e=e}get site(){return this.#e.dispatcher.identity.site}get zone(){return this.topology.
zones.find(e=>e.sites.includes(this.site)).name}get topology(){return this.#e.topology}get stats(){return{...this.#e.dispatcher.
stats}}partition(e,t){return new he(this.#e,e,k(t))}async issue(e,t,n){let{lifetimeMs:i,prefix:r="",requestId:o}=n;if(o&&
!n.birthZone){let m="with a requestId, give the birthZone of its first attempt";throw new p(S("malformed",m))}let a=n.birthZone||
this.zone,c=o||this.newRequestId(),u={keyspace:e,name:k(r)},h=Dt(u,c,a,i,t),f=P(e,c),{name:l,...d}=await this.#e.call("w\
rite",f,h,n,c).catch(m=>z(m,o,a));d.leader!==void 0&&this.#e.dispatcher.noteLeader(P(e,l),d.leader);let x=d.results;return{
...d,results:x,partition:this.partition(e,l)}}async trade(e,t){let n=t?.requestId,i=n||this.#e.newRequestId(),r=P(e[0]?.
in.keyspace??"",e[0]?.in.name??""),o=this.#e.call("write",r,Bt(i,e),t,i);return n?o.catch(a=>z(a,n)):o}newRequestId(){return this.#e.
newRequestId()}setToken(e){this.#e.dispatcher.setIdentity({token:e.trim(),site:this.site},this.topology)}setSite(e){let{
dispatcher:t}=this.#e;e!==this.site&&t.setIdentity({...t.identity,site:e},this.topology)}close(){this.#e.close()}[Symbol.
dispose](){this.close()}};var Qt={now:()=>performance.now(),random:Math.random,setTimer(s,e){let t=setTimeout(e,s);return()=>clearTimeout(t)}},R=(s,e)=>e*
(1+s.random())/2;function O(s,e,t){return new Promise(n=>{if(t?.aborted)return n();let i=()=>{r(),t?.removeEventListener(
"abort",i),n()},r=s.setTimer(e,i);t?.addEventListener("abort",i)})}var es="7400";function ts(s){let e=s.map(t=>t.trim()).filter(Boolean);if(e.length===0)throw new TypeError("give the addr\
ess of at least one node");return e.map(t=>{let n=ss(t.includes("://")?t:`https://${Pn(t)}`);if(n&&/^https?:$/.test(n.protocol)&&
!n.username&&!t.endsWith(":"))return n.origin;throw new TypeError(`"${t}" is not an address: write HOST, HOST:PORT, [IPV\
6]:PORT or a URL`)})}function Pn(s){let e=s.replace(/\/+$/,""),[,t="",n]=/^(.*):(\d+)$/.exec(e)??[],i=n&&(!Ke(e)||Ke(t)&&
n===es),[r,o]=i?[t,n]:[e,es];return Ke(r)?`[${r}]:${o}`:`${r}:${o}`}var Ke=s=>ss(`https://[${s}]`)!==void 0;function ss(s){
try{return new URL(s)}catch{return}}var Nn=200,On=2e3;async function $(s,e){let{urls:t,signal:n,timeoutMs:i,site:r=""}=e,o={authorization:`Bearer ${e.token}`};
/^[ -~]+$/.test(r)&&(o["edgeward-site"]=r);let a=s.now();s.lookUp&&await s.lookUp(t,n);let c=new AbortController,u=w("un\
reachable",`none of these answered: ${t.join(", ")}`),h,f=()=>c.abort(),l=s.setTimer(i,f);n?.addEventListener("abort",f),
n?.aborted&&f();let d=new Map,x=async m=>{d.set(m,s.now()+On);try{let g=await s.get(`${m}/v1/get-topology`,o,c.signal);h??=
{...$n(JSON.parse(g),e),url:m,tookMs:s.now()-a},f()}catch(g){if(c.signal.aborted)return;u=g instanceof p?g:{...w("unreac\
hable",`${m}: ${g}`),cause:g},u.fate==="refused"&&f()}d.delete(m)};for(let m=0;!c.signal.aborted;m++){let g=t[m%t.length],
_=O(s,Nn,c.signal),T=s.now()<(d.get(g)??0)?_:x(g);await(m+1<t.length?Promise.race([T,_]):_)}if(l(),n?.removeEventListener(
"abort",f),h)return h;throw new p(n?.aborted?H(n):u)}function $n(s,{urlOf:e}){if(s.error){let{reason:a="unspecified",fate:c,
message:u=""}=s.error;throw new p({reason:a,message:u,fate:c==="refused"?c:"retry"})}let t=new Map;for(let a of s.zones)
for(let c of a.sites)for(let{id:u=0,client_address:h,public_url:f}of c.nodes??[]){let l=e(h,f||void 0);t.set(u,{id:u,url:l,
site:c.name,zone:a.name})}let n=s.zones.map(({name:a,sites:c,round_trips_ms:u=[]})=>({name:a,sites:c.map(h=>h.name),roundTripsMs:u})),
{cluster:i="",catalog_version:r=0,node:o=0}=s;return{topology:{cluster:i,catalogVersion:r,zones:n,nodes:t},node:t.get(o)}}var Bn=1e3,Dn=2,ns={seeds:[],follow:s=>s.topology};async function is(s,e,{topology:t,node:n,url:i,tookMs:r},o){let a=[...t.
nodes.values()],c=t.zones.find(g=>g.sites.includes(o)),u=a.filter(g=>g.zone===c?.name),h=u.find(g=>g===n)??u[0],f=n??h,l=e.
urls.filter(g=>a.every(_=>_.url!==g));if(!c||!f||!l.includes(i))return ns;let x=[...new Set([f,...u.slice(0,Dn)])].map(g=>g.
url);try{return await $(s,{...e,urls:x,timeoutMs:Bn+2*r}),ns}catch(g){if(!(g instanceof p)||e.signal?.aborted)throw g}let m={
seeds:l,url:i,follow(g){l.includes(g.url)&&(m.url=g.url);let _=new Map(g.topology.nodes);for(let T of h?[h]:g.topology.nodes.
values())_.set(T.id,{...T,url:m.url});return{...g.topology,nodes:_}}};return m}var Un={firstRetry:0,laterRetry:1e3,overdueHedge:1e3,stallHedge:1800},de=class{#e=2e3;#t;constructor(e){this.#t=e}onSuccess(e){
this.#e=Math.min(this.#e+.2+Number(e),2e3)}onTick(e){this.#e=Math.min(this.#e+(e-this.#t)*.1,2e3),this.#t=e}spend(e){let t=this.#e>=
Un[e]+1;return t&&this.#e--,t}};var Hn={calls:{least:30,most:30},recovery:{least:200,most:200},watches:{least:200,most:5e3},nothing:{least:2e3,most:16e3}},
zn=.75,E={None:0,Stalled:1,Silent:2,Dead:3},fe=class{#e;#t=E.None;#s;#i;#n;#r;#o=0;#a=0;#h=-1/0;#c;constructor(e,t){this.#s=
this.#r=e,this.#e=t}get roundTripMs(){return this.#e}get suspicion(){return this.#t}get uploadMs(){return this.#a*1e-4}isStarved(e){
return e<this.#h}isInSlowMessage(e){return e-(this.#c??e)>=this.#e+20}onSent(e,t,n){this.#a+=t,this.#s=Math.min(this.#s,
e+this.#d(n,"batch"))}onHeard(e,t,n){if(this.#c=t==="part"?this.#c??e:void 0,t==="pong"&&this.#i!==void 0){let i=Math.min(
e-this.#i,4*this.#e+4);this.#e+=(i-this.#e)/4,this.#i=void 0}this.#u(e)>=120&&(this.#h=e+5e3),t!=="part"&&(this.#o=Math.
max(e-this.#r,zn*this.#o),this.#r=e),this.#s=e+this.#d(n,t),this.#n=void 0,this.#a=0,this.#t=E.None}takePing(e){return this.#n||
e<this.#s?!1:(this.#i??=e,this.#n={since:e,excusedMs:this.uploadMs},!0)}judge(e,t,n){if(!this.#n)return;this.#n.excusedMs+=
Math.min(t,e-this.#n.since);let i=this.#u(e),r=n?3e3:0,o=E.None;return i>=2e3+r?o=E.Dead:i>=120+r?o=E.Silent:i>=4+this.#e/
2&&(o=E.Stalled),o>this.#t?this.#t=o:void 0}#u(e){return this.#n?e-(this.#n.since+this.#n.excusedMs+this.#e):0}#d(e,t){if(t===
"part")return 100;let{least:n,most:i}=Hn[e];return Math.min(e!=="calls"||t==="pong"?Math.max(2*this.#o,n):2*this.#e+4,i)}};var Fn=16<<20;function os(s){return new Map(Object.entries(s).map(([e,t])=>[t,e]))}var Gn=os(q),jn=os(ht),le=class{#e;read(e){
let t=rs(e);if(!t.part)return t;let n=(this.#e??=new L).raw(t.part.bytes);if(n.length>Fn)throw new RangeError("a batch i\
s too large");return t.part.isLast?rs(n.take()):void 0}};function rs(s){let e=gt(new N(s)),{callLimit:t,destinationLimit:n,
maxWaitMs:i,minTimeMs:r,avoid:o,slow:a}=e,{catalogVersion:c,pong:u,receiving:h}=e,f={callLimit:t,destinationLimit:n,maxWaitMs:i,
minTimeMs:r,avoid:o,slow:a},l={replies:e.replies.map(Yn),advice:f,catalogVersion:c,pong:u,receiving:h};return e.part.length>
0&&(l.part={bytes:e.part,isLast:!1}),e.lastPart.length>0&&(l.part={bytes:e.lastPart,isLast:!0}),e.error&&(l.error=Xe(e.error)),
l}function Yn(s){let e={tag:s.tag,response:Wn(s)};s.successor!==void 0&&(e.successor=s.successor),s.error&&(e.error=Xe(s.
error));for(let t of s.trace){let[n,i]=[e.stages??={},J[t.stage]??"unknown"];n[i]=(n[i]??0)+t.micros/1e3}return e}function Wn(s){
if(s.write)return Ve(s.write);if(s.get){let{version:e,leader:t,item:n}=s.get;return{version:e,leader:t,item:n&&pe(n)}}if(s.
scan)return{...s.scan,items:s.scan.items.map(pe)};if(s.watch)return{...s.watch,changes:s.watch.changes.map(Xn)};if(s.outcome){
let{leader:e,written:t,rejected:n}=s.outcome;return{leader:e,written:t&&Ve(t),rejected:n&&Xe(n)}}if(s.location){let{version:e,
leader:t,site:n,zone:i,bytes:r,pinned:o}=s.location;return{version:e,leader:t,site:n,zone:i,bytes:r,pinned:o}}return s.issued?
Jn(s.issued):s.count}var Xe=({reason:s,fate:e,message:t,leader:n,retryAfterMs:i})=>({reason:Gn.get(s)??"unspecified",fate:jn.
get(e)??"unknown",message:t,leader:n,retryAfterMs:i||void 0}),Kn=864e13;function pe({key:s,value:e,version:t,expiresAtMs:n}){
return new Z(s,e,t,n===void 0?void 0:new Date(Math.min(n,Kn)))}function Ve({version:s,leader:e,failedCondition:t,results:n}){
return t===void 0?{applied:!0,version:s,leader:e,results:n.map(Vn)}:{applied:!1,version:s,leader:e,failedCondition:t}}var Vn=s=>s.
existed??s.sum??s.max??s.deletedRange??(s.got?.item&&pe(s.got.item)),Xn=({version:s,edits:e})=>({version:s,edits:e.map(t=>Zn(
t,s))});function Zn({kind:s,key:e,value:t,expired:n,expiresAtMs:i},r){switch(s){case K.put:return{kind:"put",key:e,item:pe(
{key:e,value:t,version:r,expiresAtMs:i})};case K.deleted:return{kind:"deleted",key:e,expired:n};case K.partition_deleted:
return{kind:"partition_deleted",expired:n};default:throw new RangeError(`an edit is of the unknown kind ${s}`)}}function Jn({
partition:s,endsAtMs:e,write:t}){let n=t&&Ve(t);if(!n?.applied)throw new RangeError("a new partition comes without its f\
irst write");return{...n,name:s,endsAt:new Date(e)}}var ge=class{#e=[];#t=[];push(e){this.#e.push(e)}unshift(e){this.#t.push(e)}shift(){return this.#t.length===0&&([this.#t,
this.#e]=[this.#e.reverse(),this.#t]),this.#t.pop()}},B=class{#e;#t=new Map;#s=new ge;#i=0;#n=0;constructor(e){this.#e=e}get size(){
return this.#i}push(e){let t=this.#e(e);this.#t.get(t)?.add(e)||(this.#t.set(t,new Set([e])),this.#s.push(t)),this.#i++}shift(){
let e=this.#r();if(e===void 0)return;let t=this.#s.shift(),n=this.#t.get(t);n.delete(e),this.#i--;let[i]=n,r=this.#r(),o=i&&
r&&r.waitingSince-i.waitingSince>250;return this.#n=o?(this.#n+1)%4:0,i===void 0?this.#t.delete(t):this.#n>0?this.#s.unshift(
t):this.#s.push(t),e}#r(){for(let e;(e=this.#s.shift())!==void 0;){let[t]=this.#t.get(e);if(t!==void 0)return this.#s.unshift(
e),t;this.#t.delete(e)}}delete(e){!this.#t.get(this.#e(e))?.delete(e)||--this.#i>0||(this.#t.clear(),this.#s=new ge)}leading(e){
let t=[];for(let n of this.#t.values())for(let i of n){if(!e(i))break;t.push(i)}return t}},me=class{#e=new Map;#t=new Map;#s;constructor(e){
this.#s=Math.floor(e)}set(e,t){this.clear(e);let n=Math.max(Math.ceil(t),this.#s);this.#e.set(e,n),this.#t.get(n)?.add(e)||
this.#t.set(n,new Set([e]))}clear(e){let t=this.#e.get(e);if(t===void 0)return;this.#e.delete(e);let n=this.#t.get(t);n.
delete(e),n.size===0&&this.#t.delete(t)}takeDue(e){let t=[],n=i=>this.#t.get(i)?.forEach(r=>t.push(r));if(e-this.#s<1e3)
for(let i=this.#s;i<=e;i++)n(i);else for(let i of this.#t.keys())i<=e&&n(i);this.#s=Math.floor(e)+1;for(let i of t)this.
clear(i);return t}};var we=class{#e=new Map;#t=new Map;get holdsNone(){return this.#t.size===0}isClear(e,t){return!this.#t.has(e)&&this.#s(e)<
t}countAwaited(e,t){let n=this.#s(e)+t;n>0?this.#e.set(e,n):this.#e.delete(e)}hold(e){let t=this.#t.get(e.destination)??
new B(n=>n.route.name);this.#t.set(e.destination,t),t.push(e)}release(e){for(let[t,n]of this.#t)if(!(this.#s(t)>=e))return this.#t.
delete(t),n.size>1&&this.#t.set(t,n),n.shift()}delete(e){let t=this.#t.get(e.destination);t?.delete(e),t?.size===0&&this.#t.
delete(e.destination)}leading(e){return[...this.#t.values()].flatMap(t=>t.leading(e))}#s(e){return this.#e.get(e)??0}};var Qn=65536,ei=262144,ti=20,as={callLimit:0,destinationLimit:0,maxWaitMs:0,minTimeMs:0,avoid:!1,slow:!1},M={Good:0,Slow:1,
Avoided:2,Unreachable:3},ye=class{node;keepalive;#e;#t;#s=new L;#i=new we;#n=new B(e=>e.route.name);#r=new Set;#o=0;#a=as;#h=0;#c=0;#u=-1/0;constructor(e,t,n,i){
this.node=e,this.keepalive=n,this.#e=t,this.#t=i}get standing(){return this.#a===as||this.keepalive.suspicion>=E.Silent?
M.Unreachable:this.#a.avoid?M.Avoided:this.#a.slow?M.Slow:M.Good}get isStalled(){return this.keepalive.suspicion!==E.None}get isInExcess(){
return this.#a.maxWaitMs>0}get hasRoom(){return this.#i.holdsNone&&this.#d}get isIdle(){return this.#r.size===0&&!this.#l}get awaited(){
return[...this.#r]}get held(){return this.#g(()=>!0)}movable(e){return this.held.filter(t=>this.#a.avoid||this.#y(e,t))}advise(e){
this.#a=e}onHeard(e,t){this.keepalive.onHeard(e,t,this.#w),this.sendHeld(e)}pingIfDue(e){let t=this.keepalive.takePing(e);
return t&&Vt(this.#M(0)),t}noteNewCall(){this.#c++}offer(e,t){let n=this.#y(e,t);if(this.#i.isClear(t.destination,this.#f)&&
n)return this.#x(e,t);t.place="held",t.node=this.node,n?this.#i.hold(t):this.#n.push(t),this.#t.set(t,t.cutoff),this.keepalive.
onSent(e,0,"calls")}sendHeld(e){for(;this.#l;){let n=this.#a.minTimeMs===0&&this.#n.size>0&&this.#d?this.#n.shift():this.#i.
release(this.#f);if(!n)return;this.#y(e,n)?this.#x(e,n):this.#n.push(n)}}findExcess(e){return!this.isInExcess||e<this.#u?
[]:(this.#u=e+ti,this.#g(t=>e-t.waitingSince>this.#a.maxWaitMs))}forget(e){e.place==="held"&&[this.#i,this.#n].forEach(t=>t.
delete(e)),this.#r.delete(e)&&(this.#i.countAwaited(e.destination,-1),e.kind==="watch"&&this.#o--)}close(){this.#s.clear()}get#d(){
return this.#f===1/0}get#f(){return this.standing>M.Slow||this.#e.bufferedAmount>=ei?0:this.#h<this.#a.callLimit?1/0:Math.
min(this.#a.destinationLimit,(this.#r.size-this.#o)/2)}get#l(){return!this.#i.holdsNone||this.#n.size>0}get#w(){return this.#r.
size>this.#o||this.#l?"calls":this.#a.avoid||this.#a.slow?"recovery":this.#o>0?"watches":"nothing"}#y(e,t){return this.#a.
minTimeMs===0||t.hasTimeLeft(e,this.#a.minTimeMs)}#g(e){return this.#n.leading(e).concat(this.#i.leading(e))}#x(e,t){let n=t.
beginAttempt(e,this.node,this.keepalive.roundTripMs);Kt(this.#M(n.request.length),n),this.#h++,this.#r.add(t),this.#i.countAwaited(
t.destination,1),t.kind==="watch"&&this.#o++,this.keepalive.onSent(e,n.request.length,this.#w),this.#t.set(t,t.overdueAt(
e+this.keepalive.uploadMs))}#M(e){return this.#s.length+e>Qn&&this.#S(),this.#s.length===0&&queueMicrotask(()=>this.#S()),
this.#s}#S(){this.#s.length>0&&this.#e.send(Xt(this.#s,this.#c).take())}};var C=2,si=3,ni=3e3,ii=20,ri=500,oi=100,cs=3,Ze=s=>s.stream?.standing??M.Unreachable,xe=s=>Ze(s)<=M.Slow,Me=class{#e;#t;#s=new Map;#i=[];#n=C;#r=[];#o=0;#a;#h=new Map;constructor(e,t){
this.#e=e,this.#t=t}setTopology(e,t,n){let i=this.#s,r=c=>i.get(c.id)?.node.url===c.url,o=ai(t,n,c=>r(c)?-1:this.#e.random());
this.#s=new Map,this.#h=t.nodes,this.#i=o.map(({nodes:c,roundTripMs:u},h)=>({links:c.map(l=>{let d=r(l)?i.get(l.id):{node:l,
tier:h,since:e,failures:0};return d.tier=h,this.#s.set(l.id,d),d}),roundTripMs:u})),this.#c(Math.min(this.#n,o.length)),
this.#o=e;let a=new Set(this.#r);return[...i.values()].flatMap(c=>a.has(c)?[]:this.#l(e,c))}closeAll(e){return this.#c(C),
this.#o=e,this.#a=void 0,[...this.#s.values()].flatMap(t=>this.#l(e,t))}close(e,t,n){let i=this.#s.get(t),{failures:r}=i,
[o]=this.#l(e,i),a=Math.min(ii*2**r,ri);i.since=e+R(this.#e,a),i.failures=r+1,this.#t.onClosed(o,n)}stream(e){return this.#s.
get(e)?.stream}get streams(){return this.#r.map(e=>e.stream).filter(e=>e!==void 0)}get bestStanding(){return Math.min(M.
Unreachable,...this.#r.map(Ze))}get isSettled(){let e=this.#r;return e.some(xe)&&!e.some(t=>t.socket&&!t.stream)}get siteLeader(){
return this.#a}wayTo(e){let t=this.#s.get(e);if(t&&t.tier<C&&xe(t))return"direct";let n=this.#h.get(e);return n?`zone ${n.
zone}`:"unknown"}noteLeader(e){this.#s.get(e)?.tier===0&&(this.#a=e)}isZoneStarved(e){let t=this.#r.filter(n=>n.tier<C);
return 2*t.filter(n=>n.stream?.keepalive.isStarved(e)).length>t.length}choose(e,t,n,i){let r=n===void 0?void 0:this.#s.get(
n)?.node.site,o,a=1/0,c=h=>{if(!xe(h)||i?.(h.stream)===!1)return!1;let f=(h.node.id===n?8:0)+(h.tier>=C?4:0)+(Ze(h)===M.
Slow?2:0)+(h.node.site===r?1:0);return f<a&&(o=h.stream,a=f),f===0},u=t===void 0?void 0:this.#s.get(t);if(u&&u.tier<C&&c(
u))return o;for(let{links:h}of this.#i.slice(0,this.#n))if(h.some((f,l)=>c(h[(e+l)%h.length])))break;return o}maintain(e,t){
this.#u(e);for(let n of this.#r)if(!n.socket)e>=n.since&&this.#d(e,n);else if(!n.stream){if(n.since=Math.min(e,n.since+t),
e-n.since<ni)continue;this.close(e,n.node.id,w("unreachable",`${n.node.url} did not answer`))}}#c(e){this.#n=e,this.#r=this.#i.
slice(0,e).flatMap(t=>t.links)}#u(e){let t=this.#i[this.#n-1],n=this.#i.findIndex(i=>i.links.some(xe));if(n<0){let i=oi+
cs*t.roundTripMs,r=this.#r.every(o=>o.failures>0);this.#n<this.#i.length&&(r||e-this.#o>=i)&&(this.#c(this.#n+1),this.#o=
e)}else if(this.#n>Math.max(C,n+1)&&t.links.every(i=>i.stream?.isIdle??!0)){for(let i of t.links)this.#l(e,i);this.#c(this.#n-
1)}}#d(e,t){let{id:n,url:i}=t.node,r=l=>this.close(this.#e.now(),n,l),o=l=>r(w("unreachable",`${i}: ${l}`)),a=l=>(...d)=>{
t.socket===f&&l(...d)},c=new le,u=()=>t.stream&&this.#t.onHeard(t.stream),h=l=>{let d;try{d=c.read(l)}catch(x){return o(
x)}if(!d)return u();if(d.error)return r(d.error);this.#t.onHeard(t.stream??=this.#f(t,f),d)},f;try{f=this.#e.open(`${i.replace(
/^http/,"ws")}/v1/stream`,"edgeward.v1",{onOpen:a(()=>f.send(this.#t.hello())),onBytes:a(u),onMessage:a(h),onClose:a(o)})}catch(l){
return o(l)}t.socket=f,t.since=e}#f(e,t){let n=this.#e.now(),i=(n-e.since)/(2*cs),r=new fe(n,Math.max(this.#i[e.tier].roundTripMs,
i));return e.failures=0,new ye(e.node.id,t,r,this.#t.timers)}#l(e,t){let{socket:n,stream:i}=t;return Object.assign(t,{socket:void 0,
stream:void 0,since:e,failures:0}),i?.close(),n?.close(),i?[i]:[]}};function ai(s,e,t){let n=s.zones.find(a=>a.sites.includes(
e));if(!n)throw new p(S("no_such_site",`there is no site named "${e}"`));let i=s.zones.map(({name:a},c)=>({nodes:[...s.nodes.
values()].filter(u=>u.zone===a),roundTripMs:n.roundTripsMs[c]??0})),[r]=i.splice(s.zones.indexOf(n),1),o=i.map(({nodes:a,
roundTripMs:c})=>({nodes:a.map(h=>({node:h,lot:t(h)})).sort((h,f)=>h.lot-f.lot).slice(0,si).map(({node:h})=>h),roundTripMs:c}));
return[{...r,nodes:r.nodes.filter(a=>a.site===e)},{...r,nodes:r.nodes.filter(a=>a.site!==e)},...o.sort((a,c)=>a.roundTripMs-
c.roundTripMs)]}var Se=class{#e;#t;#s;#i=0;#n=0;#r;constructor(e,t){this.#e=e,this.#t=t,this.#o(e.now(),2)}get isStopped(){return!this.#s}hold(e){
this.#n++,this.#i>e+2&&this.#o(e,2)}release(){this.#n--}stop(){this.#s?.(),this.#s=void 0}#o(e,t){this.#s?.(),this.#i=e+
t,this.#s=this.#e.setTimer(t,this.#a)}#a=()=>{let e=this.#e.now(),t=Math.max(0,e-this.#i-3);this.#r??=e+Math.min(t,250);
let n=e>=this.#r;n&&(this.#r=void 0),this.#o(e,this.#n>0?2:50),this.#t(e,t,n)}};var hs=100,ci=2e3,hi=1<<18,us=S("closed","the client is closed"),Ee=class{stats={calls:0,retries:0,hedges:0,overloads:0,
silences:0};#e;#t;#s;#i;#n;#r;#o=new Map;#a=new Set;#h=new Map;#c;#u=w("unreachable","no node is serving");#d={version:0,
node:-1};#f=-1/0;constructor(e,t,n,i){let r=e.now();this.#e=e,this.#c=n,this.#t=i,this.#i=new me(r),this.#r=new de(r),this.#s=
new Me(e,{timers:this.#i,hello:()=>Wt(this.#c.token,this.#c.site,!e.hearsBytes),onHeard:(o,a)=>this.#A(o,a),onClosed:(o,a)=>this.#L(
o,a)}),this.#s.setTopology(r,t,n.site),this.#n=new Se(e,(...o)=>this.#l(...o)),this.#s.maintain(r,0)}get identity(){return this.#c}get isSettled(){
return this.#s.isSettled}get newestCatalog(){return this.#d}get nearestNode(){return this.#s.choose(this.stats.calls,void 0,
void 0)?.node}start(e){let t=this.#e.now(),n=new ee(t,++this.stats.calls,e);return this.#n.isStopped?n.fail(us):this.#o.
size>=this.#t?n.fail(w("overloaded","this client has too many calls under way")):(this.#o.set(n.serial,n),n.kind!=="watc\
h"&&this.#n.hold(t),this.#g(t,n)?.noteNewCall()),n}abandon(e,t){e.place!=="ended"&&this.#p(e).abandon(t)}noteLeader(e,t,n=t){
this.#h.size>=hi&&this.#h.clear(),this.#h.set(e.name,n<<16|t),this.#s.noteLeader(t)}setTopology(e){let t=this.#e.now();this.#_(
t,this.#s.setTopology(t,e,this.#c.site))}setIdentity(e,t){if(this.#n.isStopped)return;let n=this.#e.now(),i=this.#s.setTopology(
n,t,e.site);this.#c=e,this.#_(n,[...i,...this.#s.closeAll(n)]),this.#s.maintain(n,0)}redialAvoided(){let e=w("not_servin\
g","every node has asked to be avoided");for(let t of this.#s.streams)t.standing!==M.Avoided||!t.isIdle||this.#s.close(this.#e.
now(),t.node,e)}close(){this.#n.stop();for(let e of this.#o.values())this.abandon(e,us);this.#s.closeAll(this.#e.now())}#l(e,t,n){
if(this.#r.onTick(e),n)for(let r of this.#i.takeDue(e))this.#v(e,r);let i=e<this.#f||this.#s.isZoneStarved(e);for(let r of this.#s.
streams)this.#I(e,r,t,i);this.#s.maintain(e,t)}#w(e){let t=this.#h.get(e.route.name);if(t===void 0)return;let n=t&65535;
if(this.#s.wayTo(n)==="direct")return n;let i=this.#s.stream(t>>>16);return i?.hasRoom&&!i.isStalled?i.node:n}#y(e){if(e.
kind==="watch")return"watch";let t=this.#h.get(e.route.name);return t===void 0?"unknown":this.#s.wayTo(t&65535)}#g(e,t){
t.destination=`${this.#y(t)}/${t.route.keyspace}`;let n=this.#w(t)??this.#s.siteLeader,i=this.#s.choose(t.route.hash,n,t.
leaving);if(!i){t.place="parked",this.#a.add(t),this.#i.set(t,t.cutoff);return}return i.isStalled&&i.hasRoom&&(i=this.#M(
e,t,i.node,"stallHedge")??i),i.offer(e,t),i}#x(e){let t=[...this.#a,...this.#s.streams.flatMap(i=>i.movable(e))];t.sort(
(i,r)=>i.waitingSince-r.waitingSince);let n=t.filter(i=>e<i.cutoff);for(let i of t)e<i.cutoff?this.#m(i):this.#E(i);for(let i of n)
this.#g(e,i)}#M(e,t,n,i){if(!t.mayHedge(e)||e<this.#f)return;let r=a=>!a.isStalled&&a.hasRoom,o=this.#s.choose(t.route.hash,
this.#w(t),n,r);if(!(!o||o.node===n||!this.#r.spend(i)))return this.stats.hedges++,o}#S(e,t,n){let i=this.#M(e,t,t.node,
n);return i?(this.#m(t),t.waitingSince=e,i.offer(e,t),!0):!1}#k(e,t){let n=t.retryNeed;e>=t.cutoff?this.#E(t):!n||this.#r.
spend(n)?(this.stats.retries++,t.wasRetried=n!==void 0,t.waitingSince=e,this.#g(e,t)):this.#i.set(t,Math.min(e+R(this.#e,
hs),t.cutoff))}#E(e){e.place==="held"?(this.stats.overloads++,this.#p(e).fail(Pe(e.node))):e.place==="parked"&&this.#s.bestStanding===
M.Avoided?this.#p(e).fail(w("not_serving","every node has asked to be avoided")):e.hasError?this.#p(e).fail(this.#u):(this.#m(
e),this.#i.set(e,e.deadline))}#v(e,t){if(e<this.#f&&t.renew(e)&&t.place!=="resting")return this.#i.set(t,t.place==="sent"?
t.deadline:t.cutoff);if(t.place==="held"||t.place==="parked")return this.#E(t);if(e>=t.deadline){let n=w("timed_out",`no\
 answer came from n${t.node} in time`),i=t.place==="sent"?n:this.#u;this.#p(t).fail(i)}else if(t.place==="resting")this.#k(
e,t);else if(!this.#S(e,t,"overdueHedge")){let n=e+R(this.#e,hs);this.#i.set(t,t.mayHedge(n)?n:t.deadline)}}#A(e,t){let n=this.#e.
now(),{standing:i}=e;if(t){e.advise(t.advice),t.catalogVersion>this.#d.version&&(this.#d={version:t.catalogVersion,node:e.
node});for(let r of t.replies)this.#R(n,e,r)}e.onHeard(n,t?t.pong?"pong":"batch":"part"),(t?.receiving||e.keepalive.isInSlowMessage(
n))&&(this.#f=n+ci),e.standing!==i&&this.#x(n)}#R(e,t,n){let i=this.#o.get(xt(n.tag));if(!i)return;let r=i.onReply(e,t.node,
n),o=(n.response??n.error)?.leader;if(o!==void 0&&this.noteLeader(i.route,o,n.successor),n.response)return this.#r.onSuccess(
r&&i.wasRetried),this.#p(i).succeed(n.response);let a=n.error??{reason:"unspecified",fate:"unknown",message:"no response"};
a.reason==="no_such_keyspace"&&(a={...a,fate:"refused"}),i.onError(a),r&&this.#T(e,i,t,a)}#T(e,t,n,i){this.#m(t);let r=i.
reason==="overloaded",o=i.fate==="refused"||i.reason==="request_id_expired"||i.reason==="request_id_from_future"||r&&n.isInExcess;
r&&(this.stats.overloads++,t.leaving=void 0),t.excuse(i.retryAfterMs??0);let a=e+(i.retryAfterMs??0)+R(this.#e,t.backoffMs);
o||a>=t.cutoff?this.#E(t):this.#i.set(t,a)}#I(e,t,n,i){t.sendHeld(e);let{hasRoom:r,keepalive:o,node:a}=t;for(let u of t.
findExcess(e))this.#E(u);if(t.pingIfDue(e))return;let c=o.judge(e,n,i);if(c===E.Stalled){let u=r?t.awaited.filter(h=>h.mayHedgeStall):
[];for(let h of u)this.#S(e,h,"stallHedge")}else if(c!==void 0){if(this.#u=w("unreachable",`n${a} went silent`),c===E.Dead)
return this.#s.close(e,a,this.#u);this.stats.silences++,this.#b(e,t.awaited)}}#L(e,t){if(e&&(t.reason==="malformed"||t.reason===
"request_too_large")&&(t=w("unreachable",t.message)),this.#u=t,this.#_(this.#e.now(),e?[e]:[]),t.fate==="refused"&&this.#s.
bestStanding>M.Slow)for(let n of this.#a)this.#p(n).fail(t)}#_(e,t){if(t.length!==0){for(let n of t.flatMap(i=>i.held))n.
place="parked",this.#a.add(n);this.#b(e,t.flatMap(n=>n.awaited))}}#b(e,t){for(let n of t)this.#m(n);for(let n of t)this.#k(
e,n);this.#x(e)}#m(e){e.place==="parked"?this.#a.delete(e):e.place!=="resting"&&this.#s.stream(e.node)?.forget(e),e.place===
"sent"&&(e.leaving=e.node),e.place="resting"}#p(e){return this.#m(e),this.#i.clear(e),this.#o.delete(e.serial),e.kind!==
"watch"&&this.#n.release(),e}};var D=Array.from({length:256},(s,e)=>e.toString(16).padStart(2,"0")),ui=10,_e=new Uint8Array(256*ui),Je=_e.length;function ds(s){
Je===_e.length&&(crypto.getRandomValues(_e),Je=0);let e=()=>_e[Je++],t=()=>D[e()]+D[e()],n=Math.floor(s).toString(16).padStart(
12,"0"),i=D[112|e()&15]+D[e()],r=D[128|e()&63]+D[e()];return`${n.slice(0,8)}-${n.slice(8)}-${i}-${r}-${t()}${t()}${t()}`}var di=5e3,fi=2e5,li=250,pi=500,fs=10,ls=3,ke=class s{dispatcher;timeoutMs;#e;#t;#s;#i;#n=new AbortController;#r=new WeakMap;#o;static async open(e,t,n){
let{addresses:i,signal:r,timeoutMs:o=di}=t,a=t.token.trim(),c={urls:ts(i),token:a,timeoutMs:o,signal:r,urlOf:n},u=await $(
e,c),h=t.site??u.node?.site??"";h&&!u.topology.zones.some(m=>m.sites.includes(h))&&(u=await $(e,{...c,site:h}));let f=await is(
e,c,u,h),l=f.follow(u),d=new s(e,c,f,l,{...t,token:a,site:h}),x=e.now()+li;for(;!d.dispatcher.isSettled&&e.now()<x;)await O(
e,1);return d}constructor(e,t,n,i,{token:r,site:o,maxCalls:a=fi,now:c=Date.now}){this.dispatcher=new Ee(e,i,{token:r,site:o},
a),this.timeoutMs=t.timeoutMs,this.#e=e,this.#t={...t,signal:this.#n.signal},this.#s=n,this.#i=c,this.#o=i,this.#c()}get topology(){
return this.#o}newRequestId(){return ds(this.#i())}call(e,t,n,{signal:i,timeoutMs:r=this.timeoutMs,onTrace:o,isPatient:a=e===
"watch"}={},c){return new Promise((u,h)=>{if(!(r>0&&r<1/0))throw new RangeError("timeoutMs is not a time");if(i?.aborted)
throw new p(H(i));let f={kind:e,route:t,request:n,requestId:c,timeoutMs:r,isPatient:a,onTrace:o,resolve:u,reject:h};i?this.#a(
f,i):this.dispatcher.start(f)})}pause(e,t){return O(this.#e,R(this.#e,e),t)}close(){this.#n.abort(),this.dispatcher.close()}#a(e,t){
let n=this.#r.get(t)??this.#h(t),i=()=>this.dispatcher.abandon(r,H(t));n.add(i);let r=this.dispatcher.start({...e,resolve(o){
n.delete(i),e.resolve(o)},reject(o){n.delete(i),e.reject(o)}})}#h(e){let t=new Set;return e.addEventListener("abort",()=>t.
forEach(n=>n()),{once:!0}),this.#r.set(e,t),t}async#c(){let{signal:e}=this.#n,t=new Set;for(let n=0;!e.aborted;){await O(
this.#e,pi,e);let{newestCatalog:i,nearestNode:r,identity:o}=this.dispatcher;n=r===void 0?n+1:0,n%ls===ls-1&&this.dispatcher.
redialAvoided();let c=n%fs===fs-1;if(i.version<=this.#o.catalogVersion&&!c)continue;let u=[i.node,r??-1].map(d=>this.#o.
nodes.get(d)),h=new Set([...this.#o.nodes.values()].map(d=>d.url));h.forEach(d=>t.add(d)),this.#s.seeds.forEach(d=>t.delete(
d));let f=this.#t.urls.filter(d=>h.has(d)||!t.has(d)),l=[...u.flatMap(d=>d?.url??[]),...f.length?f:h];try{let d={...this.#t,
urls:l,token:o.token},x=await $(this.#e,d),m=x.topology.catalogVersion-this.#o.catalogVersion,g=x.url!==this.#s.url&&this.#s.
seeds.includes(x.url);if(e.aborted||m<=0&&!g)continue;let _=m>0?x:{...x,topology:this.#o},T=this.#s.follow(_);this.dispatcher.
setTopology(T),this.#o=T}catch(d){if(!(d instanceof p))throw d}}}};var gi={...Qt,hearsBytes:!1,async get(s,e,t){return(await fetch(s,{headers:e,signal:t,cache:"no-store"})).text()},open(s,e,{
onOpen:t,onMessage:n,onClose:i}){let r=new WebSocket(s,e),o=". Is the node up, and this page's origin in its --allow-ori\
gin?";return r.binaryType="arraybuffer",r.onopen=()=>{o="",t()},r.onmessage=({data:a})=>n(new Uint8Array(a)),r.onclose=({
code:a})=>i(`the socket closed with code ${a}${o}`),r}};async function ps(s){let e=(t,n)=>n??`https://${t}`;return new ue(
await ke.open(gi,s,e))}var b=s=>document.getElementById(s),mi=s=>new Promise(e=>setTimeout(e,s)),gs=(s,e)=>Math.hypot(s.x-e.x,(s.y-e.y)/2),et=s=>JSON.
parse(s.text),tt=s=>{b("trouble").textContent=s.message};addEventListener("unhandledrejection",({reason:s})=>tt(s));addEventListener(
"error",({error:s})=>tt(s));async function ms(s){let e={authorization:`Bearer ${location.hash.split("=")[1]}`},t=await(await fetch(
s,{method:"POST",headers:e})).json();if(t.error)throw new Error(t.error.message);return t}var{name:W,token:wi,addresses:yi}=await ms(
"/game/join"),Re=await ps({addresses:yi,token:wi,site:"paris"}),ws=Re.partition("local","game/world"),ys=s=>Re.partition(
"local",`game/player/${s}`),st=ys(W),xs=[...document.querySelectorAll("section")],A={x:5,y:20+Math.random()*60},be={...A},
Qe=new Map,Ae=[],ve,Ms=(s,e)=>st.put(`input/${s}`,e);function xi(){let s=Math.min(1,.9/gs(A,be));A.x+=(be.x-A.x)*s,A.y+=
(be.y-A.y)*s,nt(W,"player me",A).textContent=W,Re.setSite(xs[Math.min(2,Math.floor(A.x/100*3))].dataset.site)}async function Mi(){
let s=performance.now();({leader:ve}=await st.put("input/position",JSON.stringify(A),{ttlMs:1e4}));let e=Re.topology.nodes.
get(ve??-1);b("latency").textContent=`${(performance.now()-s).toFixed(0)} ms`,b("leader").textContent=`n${ve} in ${e?.site}`,
b("trouble").textContent="";for(let t of xs)t.classList.toggle("leads",e?.zone.endsWith(t.dataset.site)===!0);for(let t of Qe.
values())gs(A,et(t))<2&&await Ms(t.key,W)}async function Si(){for await(let{items:s}of ws.mirror({prefix:"lantern/"})){for(let e of Qe.
keys())s.has(e)||Ss(e);for(let[e,t]of s)nt(e,"lantern",et(t));Qe=s}}async function Ei(){for await(let{items:s}of st.mirror(
{prefix:"lantern/"}))Ae=[...s.keys()],b("lanterns").textContent=String(Ae.length)}async function _i(){let s=new Set([W]);
for await(let{items:e}of ws.mirror({prefix:"player/"}))for(let t of e.keys()){let n=t.slice(7);s.has(n)||(s.add(n),ki(n).
finally(()=>s.delete(n)))}}async function ki(s){for await(let{items:e}of ys(s).mirror({prefix:"input/position"})){let t=e.
get("input/position");if(!t)return Ss(s);let n=nt(s,"player",et(t));n.textContent=s,n.onclick=i=>{i.stopPropagation(),Ae[0]&&
Ms(Ae[0],s)}}}function nt(s,e,{x:t,y:n}){let i=b(s)??b("map").appendChild(document.createElement("div"));return Object.assign(
i.style,{left:`${t}%`,top:`${n}%`}),Object.assign(i,{id:s,className:e})}function Ss(s){document.getElementById(s)?.remove()}
b("map").onclick=({clientX:s,clientY:e})=>{let{left:t,top:n,width:i,height:r}=b("map").getBoundingClientRect();be={x:(s-
t)/i*100,y:(e-n)/r*100}};b("kill").onclick=()=>ms(`/demo/kill/node/${ve}`);b("again").setAttribute("href",location.href);
setInterval(xi,30);for(let s of[Si,Ei,_i])s();for(;;)await Promise.all([Mi().catch(tt),mi(100)]);
