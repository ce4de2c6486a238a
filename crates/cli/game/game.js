// Generated from sdk/typescript by `npm run bundle`.
var ht=new TextEncoder,Ds=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),lt=56320,ft=/([\udc80-\udcff])/u;function k(s){
if(typeof s=="string")return s;try{return Ds.decode(s)}catch{return Array.from(s,t=>String.fromCharCode(t<128?t:lt+t)).join(
"")}}function pt(s){if(typeof s!="string")return s;if(!ft.test(s))return ht.encode(s);let e=s.split(ft);return Uint8Array.
from(e.flatMap((t,n)=>n%2?t.charCodeAt(0)-lt:[...ht.encode(t)]))}var O=new Uint8Array;var L={equal:0,not_equal:1,less:2,less_or_equal:3,greater:4,greater_or_equal:5},q={change:0,gap:1,restored:2,replaced:3,
state:4,settings:5},mt={unknown:0,retry:1,refused:2},se={put:0,deleted:1,partition_deleted:2},$={unspecified:0,overloaded:1,
not_serving:2,unavailable:3,timed_out:4,too_many_watches:5,unreachable:6,too_many_connections:7,not_placed:8,bad_token:10,
token_expired:11,token_revoked:12,forbidden:13,no_such_keyspace:20,no_such_partition:21,no_such_site:22,no_such_route:23,
keyspace_exists:24,cannot_place:25,overtaken:26,pinned:27,catalog_full:28,unsafe_change:29,no_such_group:56,malformed:30,
bad_name:31,empty_key:32,key_too_large:33,value_too_large:34,too_many_steps:35,transaction_too_large:36,request_too_large:37,
partition_full:38,not_an_integer:39,overflow:40,results_full:41,bad_request_id:50,request_id_reused:51,request_id_from_future:52,
request_id_expired:53,changes_gone:54,finished:55};var wt=1;function yt(s,e){return s.text(1,e.token),s.text(2,e.site),s.bool(3,e.inParts),s}function $e(s,e){for(let t of e.
calls??[])s.message(1,()=>ne(s,t));return s.bool(2,e.ping),s.uint(3,e.demand),s}function xt(s,e){return s.text(1,e.keyspace),
s.bytes(2,e.partition),s.bytes(3,e.key),s.bytes(4,e.value),s.uint64(5,e.version),s.text(6,e.sourceKeyspace),s.bytes(7,e.
sourceKey),s}function ne(s,e){return s.uint(1,e.tag),s.uint32(2,e.timeoutMs),"get"in e&&s.message(3,()=>Bs(s,e.get)),"pu\
t"in e&&s.message(4,()=>Us(s,e.put)),"delete"in e&&s.message(5,()=>Hs(s,e.delete)),"scan"in e&&s.message(6,()=>zs(s,e.scan)),
"transact"in e&&s.message(7,()=>Mt(s,e.transact)),"outcome"in e&&s.message(8,()=>Fs(s,e.outcome)),"watch"in e&&s.message(
9,()=>Gs(s,e.watch)),"createPartition"in e&&s.message(10,()=>Ks(s,e.createPartition)),"deletePartition"in e&&s.message(11,
()=>js(s,e.deletePartition)),"expirePartition"in e&&s.message(12,()=>Vs(s,e.expirePartition)),"locate"in e&&s.message(13,
()=>Ys(s,e.locate)),"move"in e&&s.message(14,()=>Ws(s,e.move)),"pin"in e&&s.message(15,()=>Xs(s,e.pin)),"count"in e&&s.message(
20,()=>Zs(s,e.count)),"issuePartition"in e&&s.message(17,()=>Js(s,e.issuePartition)),"trade"in e&&s.message(21,()=>Qs(s,
e.trade)),"feed"in e&&s.message(22,()=>en(s,e.feed)),s.bool(16,e.trace),s}function Bs(s,e){return s.text(1,e.keyspace),s.
bytes(2,e.partition),s.bytes(3,e.key),s}function Us(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.
requestId),s.bytes(4,e.key),s.bytes(5,e.value),s.uint(6,e.ttlMs),s}function Hs(s,e){return s.text(1,e.keyspace),s.bytes(
2,e.partition),s.bytes(3,e.requestId),s.bytes(4,e.key),s}function zs(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),
s.bytes(3,e.start),s.optionalBytes(4,e.end),s.bytes(5,e.prefix),s.uint32(6,e.limit),s.bool(7,e.reverse),s}function Mt(s,e){
s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.requestId);for(let t of e.conditions??[])s.message(4,()=>tn(s,t));
for(let t of e.actions??[])s.message(5,()=>St(s,t));return s}function Fs(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),
s.bytes(3,e.requestId),s}function Gs(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.prefix),s.uint64(
4,e.after),s}function Ks(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.text(3,e.site),s}function js(s,e){return s.
text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.requestId),s}function Vs(s,e){return s.text(1,e.keyspace),s.bytes(
2,e.partition),s.bytes(3,e.requestId),s.uint(4,e.ttlMs),s}function Ys(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),
s}function Ws(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.text(3,e.site),s.uint(4,e.moveId),s}function Xs(s,e){
return s.text(1,e.keyspace),s.bytes(2,e.partition),"site"in e&&s.text(3,e.site),s.uint(4,e.moveId),s}function Zs(s,e){return s.
text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.start),s.optionalBytes(4,e.end),s.bytes(5,e.prefix),s}function Js(s,e){
s.text(1,e.keyspace),s.bytes(2,e.prefix),s.bytes(3,e.requestId),s.text(4,e.zone),s.uint(5,e.lifetimeMs);for(let t of e.actions??
[])s.message(6,()=>St(s,t));return s}function Qs(s,e){s.bytes(1,e.requestId);for(let t of e.parts??[])s.message(2,()=>Mt(
s,t));return s}function en(s,e){return s.text(1,e.keyspace),s.text(2,e.group),s.uint(3,e.consumer),s.uint32(4,e.node),s.
bytes(5,e.receipt),s.uint32(6,e.leaseMs),s}function tn(s,e){return s.bytes(1,e.key),s.uint(2,e.compare),"exists"in e&&s.
bool(3,e.exists),"version"in e&&s.uint64(4,e.version),"value"in e&&s.bytes(5,e.value),"integer"in e&&s.sint64(6,e.integer),
s}function St(s,e){return"put"in e&&s.message(1,()=>sn(s,e.put)),"delete"in e&&s.message(2,()=>nn(s,e.delete)),"add"in e&&
s.message(3,()=>rn(s,e.add)),"get"in e&&s.message(4,()=>on(s,e.get)),"max"in e&&s.message(5,()=>an(s,e.max)),"deleteRang\
e"in e&&s.message(6,()=>cn(s,e.deleteRange)),s}function sn(s,e){return s.bytes(1,e.key),s.bytes(2,e.value),s.uint(3,e.ttlMs),
s}function nn(s,e){return s.bytes(1,e.key),s}function rn(s,e){return s.bytes(1,e.key),s.sint64(2,e.delta),s}function on(s,e){
return s.bytes(1,e.key),s}function an(s,e){return s.bytes(1,e.key),s.sint64(2,e.value),s}function cn(s,e){return s.bytes(
1,e.start),s.optionalBytes(2,e.end),s.bytes(3,e.prefix),s.uint32(4,e.limit),s}function Et(s){let e={replies:[],catalogVersion:0,
avoid:!1,pong:!1,callLimit:0,maxWaitMs:0,slow:!1,receiving:!1,minTimeMs:0,destinationLimit:0,down:[],part:O,lastPart:O,error:void 0};
for(let t;t=s.next();)t===1?e.replies.push(s.message(dn)):t===2?e.catalogVersion=s.uint():t===3?e.avoid=s.bool():t===4?e.
pong=s.bool():t===5?e.callLimit=s.uint():t===6?e.maxWaitMs=s.uint():t===7?e.slow=s.bool():t===8?e.receiving=s.bool():t===
9?e.minTimeMs=s.uint():t===10?e.destinationLimit=s.uint():t===11?s.packed(()=>e.down.push(s.uint())):t===13?e.part=s.bytes():
t===14?e.lastPart=s.bytes():t===15&&(e.error=s.message(De));return e}function kt(s){let e={keyspace:"",partition:"",key:"",
value:O,version:0n,sourceKeyspace:"",sourceKey:""};for(let t;t=s.next();)t===1?e.keyspace=s.text():t===2?e.partition=s.text():
t===3?e.key=s.text():t===4?e.value=s.bytes():t===5?e.version=s.uint64():t===6?e.sourceKeyspace=s.text():t===7&&(e.sourceKey=
s.text());return e}function dn(s){let e={tag:0,error:void 0,get:void 0,write:void 0,scan:void 0,outcome:void 0,watch:void 0,
location:void 0,count:void 0,issued:void 0,feed:void 0,trace:[],successor:void 0};for(let t;t=s.next();)t===1?e.tag=s.uint():
t===2?e.error=s.message(De):t===3?e.get=s.message(un):t===4?e.write=s.message(Be):t===5?e.scan=s.message(hn):t===6?e.outcome=
s.message(fn):t===7?e.watch=s.message(ln):t===8?e.location=s.message(pn):t===12?e.count=s.message(gn):t===9?e.issued=s.message(
mn):t===13?e.feed=s.message(wn):t===15?e.trace.push(s.message(yn)):t===14&&(e.successor=s.uint());return e}function De(s){
let e={reason:0,fate:0,message:"",leader:void 0,requestId:"",retryAfterMs:0};for(let t;t=s.next();)t===1?e.reason=s.uint():
t===2?e.fate=s.uint():t===3?e.message=s.text():t===4?e.leader=s.uint():t===5?e.requestId=s.text():t===6&&(e.retryAfterMs=
s.uint());return e}function un(s){let e={version:0n,leader:void 0,item:void 0};for(let t;t=s.next();)t===1?e.version=s.uint64():
t===2?e.leader=s.uint():t===3&&(e.item=s.message(ie));return e}function Be(s){let e={version:0n,leader:void 0,applied:!1,
failedCondition:void 0,results:[]};for(let t;t=s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===5?e.applied=
s.bool():t===3?e.failedCondition=s.uint():t===4&&e.results.push(s.message(xn));return e}function hn(s){let e={version:0n,
leader:void 0,items:[],next:void 0};for(let t;t=s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===3?e.items.
push(s.message(ie)):t===4&&(e.next=s.text());return e}function fn(s){let e={version:0n,leader:void 0,written:void 0,rejected:void 0};
for(let t;t=s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===3?e.written=s.message(Be):t===4&&(e.rejected=
s.message(De));return e}function ln(s){let e={through:0n,leader:void 0,changes:[]};for(let t;t=s.next();)t===1?e.through=
s.uint64():t===2?e.leader=s.uint():t===3&&e.changes.push(s.message(Mn));return e}function pn(s){let e={version:0n,leader:0,
site:"",zone:"",bytes:0,ballot:void 0,liveIntents:[],electionZones:[],whole:!1,pinned:void 0,moves:[],resultBytes:0};for(let t;t=
s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===3?e.site=s.text():t===4?e.zone=s.text():t===5?e.bytes=s.
uint():t===6?e.ballot=s.message(_t):t===7?e.liveIntents.push(s.message(Sn)):t===8?e.electionZones.push(s.text()):t===9?e.
whole=s.bool():t===10?e.pinned=s.text():t===11?e.moves.push(s.message(En)):t===12&&(e.resultBytes=s.uint());return e}function gn(s){
let e={version:0n,leader:void 0,count:0};for(let t;t=s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===3&&
(e.count=s.uint());return e}function mn(s){let e={partition:"",endsAtMs:0,write:void 0};for(let t;t=s.next();)t===1?e.partition=
s.text():t===2?e.endsAtMs=s.uint():t===3&&(e.write=s.message(Be));return e}function wn(s){let e={records:[],leader:void 0,
receipt:O,waitingPartitions:void 0,keptBytes:0,lagMs:0};for(let t;t=s.next();)t===1?e.records.push(s.message(kn)):t===2?
e.leader=s.uint():t===3?e.receipt=s.bytes():t===4?e.waitingPartitions=s.uint():t===5?e.keptBytes=s.uint():t===6&&(e.lagMs=
s.uint());return e}function yn(s){let e={stage:0,micros:0};for(let t;t=s.next();)t===1?e.stage=s.uint():t===2&&(e.micros=
s.uint());return e}function ie(s){let e={key:"",value:O,version:0n,expiresAtMs:void 0};for(let t;t=s.next();)t===1?e.key=
s.text():t===2?e.value=s.bytes():t===3?e.version=s.uint64():t===4&&(e.expiresAtMs=s.uint());return e}function xn(s){let e={
existed:void 0,sum:void 0,got:void 0,max:void 0,deletedRange:void 0};for(let t;t=s.next();)t===1?e.existed=s.bool():t===
2?e.sum=s.sint64():t===3?e.got=s.message(_n):t===4?e.max=s.message(vn):t===5&&(e.deletedRange=s.message(bn));return e}function Mn(s){
let e={version:0n,edits:[]};for(let t;t=s.next();)t===1?e.version=s.uint64():t===2&&e.edits.push(s.message(vt));return e}
function _t(s){let e={generation:0,round:0,candidate:0,hop:0};for(let t;t=s.next();)t===1?e.generation=s.uint():t===2?e.
round=s.uint():t===3?e.candidate=s.uint():t===4&&(e.hop=s.uint());return e}function Sn(s){let e={ballot:void 0,dataGroups:[],
witnessGroups:[]};for(let t;t=s.next();)t===1?e.ballot=s.message(_t):t===2?e.dataGroups.push(s.message(gt)):t===3&&e.witnessGroups.
push(s.message(gt));return e}function En(s){let e={unixMs:0,from:0,to:0,cause:0};for(let t;t=s.next();)t===1?e.unixMs=s.
uint():t===2?e.from=s.uint():t===3?e.to=s.uint():t===4&&(e.cause=s.uint());return e}function kn(s){let e={event:0,partition:"",
edition:0,version:0n,timeMs:0,subject:"",requestId:"",tradeId:"",partners:[],edits:[],after:0n,start:"",end:void 0,items:[],
wasEmpty:!1,step:0,expiresAtMs:void 0,provisionalTtlMs:void 0,pinned:void 0,provisionalKeys:[]};for(let t;t=s.next();)t===
1?e.event=s.uint():t===2?e.partition=s.text():t===3?e.edition=s.uint():t===4?e.version=s.uint64():t===5?e.timeMs=s.uint():
t===6?e.subject=s.text():t===7?e.requestId=s.text():t===8?e.tradeId=s.text():t===9?e.partners.push(s.message(An)):t===10?
e.edits.push(s.message(vt)):t===11?e.after=s.uint64():t===12?e.start=s.text():t===13?e.end=s.text():t===14?e.items.push(
s.message(ie)):t===15?e.wasEmpty=s.bool():t===16?e.step=s.uint():t===17?e.expiresAtMs=s.uint():t===18?e.provisionalTtlMs=
s.uint():t===19?e.pinned=s.text():t===20&&e.provisionalKeys.push(s.message(Rn));return e}function _n(s){let e={item:void 0};
for(let t;t=s.next();)t===1&&(e.item=s.message(ie));return e}function vn(s){let e={value:0n,raised:!1};for(let t;t=s.next();)
t===1?e.value=s.sint64():t===2&&(e.raised=s.bool());return e}function bn(s){let e={count:0,more:!1};for(let t;t=s.next();)
t===1?e.count=s.uint():t===2&&(e.more=s.bool());return e}function vt(s){let e={kind:0,key:"",value:O,expired:!1,expiresAtMs:void 0,
oldValue:void 0,oldValueOmitted:void 0};for(let t;t=s.next();)t===1?e.kind=s.uint():t===2?e.key=s.text():t===3?e.value=s.
bytes():t===4?e.expired=s.bool():t===5?e.expiresAtMs=s.uint():t===6?e.oldValue=s.bytes():t===7&&(e.oldValueOmitted=s.bool());
return e}function gt(s){let e={nodes:[]};for(let t;t=s.next();)t===1&&s.packed(()=>e.nodes.push(s.uint()));return e}function An(s){
let e={keyspace:"",partition:""};for(let t;t=s.next();)t===1?e.keyspace=s.text():t===2&&(e.partition=s.text());return e}
function Rn(s){let e={key:"",ttlMs:0};for(let t;t=s.next();)t===1?e.key=s.text():t===2&&(e.ttlMs=s.uint());return e}var m=class extends Error{name="EdgewardError";reason;fate;requestId;birthZone;retryAfterMs;constructor({reason:e,fate:t,
message:n,requestId:i,birthZone:r,retryAfterMs:o,cause:a}){super(n,a===void 0?void 0:{cause:a}),this.reason=e,this.fate=
t,this.requestId=i,this.birthZone=r,this.retryAfterMs=o}},y=(s,e)=>({reason:s,fate:"retry",message:e}),S=(s,e)=>({reason:s,
fate:"refused",message:e}),V=s=>({...y("aborted","the call was aborted"),cause:s.reason});function Y(s,e,t){if(!(s instanceof
m))throw s;let{reason:n,fate:i,retryAfterMs:r,cause:o}=s,{message:a,requestId:c}=s;if(i!=="unknown"){if(!e||Tn(n))throw s;
a+="; an earlier call with this request ID may have applied",c=e}let d={reason:n,message:a,requestId:c,birthZone:t,retryAfterMs:r,
cause:o};throw new m({...d,fate:"unknown"})}function Tn(s){let e=$[s];return e>=$.unsafe_change&&e<=$.request_id_reused}
var D=(s,e)=>s instanceof m&&s.reason===e;var re=class{key;value;version;expiresAt;constructor(e,t,n,i){this.key=e,this.value=t,this.version=n,this.expiresAt=i}get text(){
return k(this.value)}get integer(){let{text:e}=this;if(!/^[-+]?\d+$/.test(e))throw new SyntaxError(`${this.key} does not\
 hold an integer`);return BigInt(e)}},oe=["unknown","retry","link","admission","turn","lookup","creation","redirect","fo\
rward","handoff","election","sync","replication","reply"];var ae=class{#e;#t=new Map;#s;#i={};constructor(e){this.#e=e}onSent(e,t){this.#t.set(t,e)}onReply(e,t,n,i){let r=this.#t.
get(t);if(r===void 0)return;let o=this.#s&&this.#s.at<=r?this.#s:void 0;o||(this.#i={}),this.#s={node:n,at:e},this.#n("r\
etry",r-(o?.at??this.#e));let a=Object.values(i??{}).reduce((c,d)=>c+d,0);this.#n(i?"link":"unknown",e-r-a);for(let c of oe)
this.#n(c,i?.[c]??0)}get trace(){return this.#s&&{node:this.#s.node,stages:this.#i}}#n(e,t){t>0&&(this.#i[e]=(this.#i[e]??
0)+t)}};var In=1e3,Cn=2e3,Ln=500,qn=4096,Pn=4,Nn=250,Ue=256;function R(s,e){let t=`${s}/${e}`,n=2166136261;for(let i=0;i<t.length;i++)
n=Math.imul(n^t.charCodeAt(i),16777619);return{keyspace:s,name:t,hash:n>>>2}}var He=s=>y("overloaded",`n${s} had no room\
 for the call in time`),At=s=>Math.floor(s/Ue),ce=class{serial;kind;route;place="resting";node=-1;waitingSince;leaving;destination="";#e;#t;wasRetried=!1;#s;#i=0;#n=0;#r;constructor(e,t,n){
this.serial=t,this.kind=n.kind,this.route=n.route,this.#s=e+n.timeoutMs,this.waitingSince=e,this.#e=n,this.#t=n.onTrace&&
this.kind!=="watch"?new ae(e):void 0}get deadline(){return this.#s}get cutoff(){return this.#s-Math.min(Ln,this.#e.timeoutMs/
10)}get mayHedgeStall(){return this.#i<=1&&this.#e.request.length<qn}get hasError(){return this.#r!==void 0}get retryNeed(){
if(this.kind!=="watch")return this.#i<=1?"firstRetry":"laterRetry"}get backoffMs(){return Math.min(Pn*2**this.#i,Nn)}renew(e){
return!this.#e.isPatient||e<this.cutoff?!1:(this.#s=e+this.#e.timeoutMs,!0)}excuse(e){this.#e.isPatient&&(this.#s+=e)}hasTimeLeft(e,t){
return this.#i>0?!0:this.#s-e>=Math.min(t,this.#e.timeoutMs*3/4)}mayHedge(e){return(this.kind==="read"||this.kind==="wri\
te")&&e<this.cutoff}overdueAt(e){let t=e+In*2**(this.#i-1);return this.mayHedge(t)?t:this.deadline}beginAttempt(e,t,n){let{
request:i,timeoutMs:r}=this.#e;e-this.waitingSince>r/2&&(this.#r??=He(t)),this.place="sent",this.node=t,this.#i++,this.#n++,
this.#t?.onSent(e,this.#o);let o=this.deadline-e,a=Math.min(Cn,o/3)+2*n,c=Math.floor(Math.max(o-a,o/4,1));return{tag:this.#o,
timeoutMs:c,request:i,isTraced:this.#t!==void 0}}onReply(e,t,{tag:n,stages:i}){return this.#t?.onReply(e,n,t,i),this.place===
"sent"&&n===this.#o}onError(e){e.fate!=="unknown"&&this.#n--,this.#r=e}succeed(e){this.#a(),this.#e.resolve(e)}fail(e){this.
abandon(this.#r??e)}abandon(e){if(this.#n>0&&(this.kind==="write"||this.kind==="placement")){let t=e.fate==="unknown"?"":
"; an attempt may yet apply",{requestId:n}=this.#e;e={...e,fate:"unknown",message:e.message+t,requestId:n}}else e.fate===
"unknown"&&e.reason!=="request_id_expired"&&(e={...e,fate:"retry"});this.#a(),this.#e.reject(new m(e))}get#o(){return this.
serial*Ue+this.#i%Ue}#a(){this.place="ended";let e=this.#t?.trace;e&&queueMicrotask(()=>this.#e.onTrace?.(e))}};var ze=8e3,On=200,$n=1e3,Dn=3;async function*Fe(s,e){let{prefix:t,signal:n}=e,{after:i}=e,r=()=>s.step(t,i,{signal:n,timeoutMs:ze});
for(;;){let{through:o,changes:a}=await de(s,n,r);(i===void 0||o>i)&&(i=o),yield{through:i,changes:a}}}async function Ge(s,e,t=n=>n()){
let{prefix:n,signal:i}=e,r=new Map,o=d=>t(()=>s.step(n,d,{signal:i})),a,c;do{await o();let d=await t(()=>s.page({prefix:n,
start:c},$n,i));for(let u of d.items)r.set(u.key,u);for(a??=d.version;a<d.version;){let{through:u,changes:h}=await o(a);
Tt(r,h),u>a&&(a=u)}c=d.next}while(c!==void 0);return{version:a,items:r}}async function*Rt(s,e){let{signal:t}=e;for(let n=1;;n++)
try{let i=await Ge(s,e,r=>de(s,t,r));n=0,yield i;for await(let{through:r,changes:o}of Fe(s,{...e,after:i.version}))o.length!==
0&&(i={version:r,items:Tt(new Map(i.items),o)},yield i)}catch(i){if(!D(i,"changes_gone")||n===Dn)throw i}}function Tt(s,e){
for(let t of e.flatMap(n=>n.edits))t.kind==="put"?s.set(t.key,t.item):t.kind==="deleted"?s.delete(t.key):s.clear();return s}
async function de(s,e,t){for(;;){try{return await t()}catch(n){if(!(n instanceof m&&n.fate!=="refused")||n.reason==="abo\
rted")throw n}await s.pause(On,e)}}var ue=0,Un=1,W=2,Hn=5,zn=10,It=4096,Fn=1<<18,Gn=/[\ud800-\udfff]/u,P=class{#e=new Uint8Array(It);#t=0;get length(){return this.#t}uint(e,t){
if(t===void 0)return this;if(!Number.isSafeInteger(t)||t<0)throw new RangeError(`${t} is not a whole number of zero or m\
ore`);return this.#i(e,ue),this.#n(t),this}uint32(e,t){return t===void 0?this:this.uint(e,Math.min(t,4294967295))}bool(e,t){
return t===void 0?this:this.uint(e,t?1:0)}uint64(e,t){if(t===void 0)return this;if(BigInt.asUintN(64,t)!==t)throw new RangeError(
`${t} is not a version`);for(this.#i(e,ue);t>0x7fn;t>>=7n)this.#e[this.#t++]=Number(t&0x7fn)|128;return this.#e[this.#t++]=
Number(t),this}sint64(e,t){if(typeof t=="number"&&!Number.isSafeInteger(t))throw new RangeError(`${t} is not a safe inte\
ger: use a bigint`);let n=BigInt(t);if(BigInt.asIntN(64,n)!==n)throw new RangeError(`${n} is beyond 64 bits`);return this.
uint64(e,n<<1n^n>>63n)}text(e,t){if(typeof t!="string")throw new TypeError(`expected a string, and got ${typeof t}`);if(!Gn.
test(t))return this.bytes(e,t);throw new m(S("malformed",`${JSON.stringify(t)} is not valid Unicode`))}optionalBytes(e,t){
return t===void 0?this:this.bytes(e,t)}bytes(e,t){if(typeof t=="string"&&this.#s(e,t))return this;let n=pt(t);if(!ArrayBuffer.
isView(n)||n.BYTES_PER_ELEMENT!==1)throw new TypeError(`expected a string or a Uint8Array, and got ${typeof t}`);return this.#i(
e,W),this.#n(n.length),this.raw(n)}raw(e){return this.#r(e.length),this.#e.set(e,this.#t),this.#t+=e.length,this}message(e,t){
this.#i(e,W);let n=++this.#t;t(this);let i=this.#t-n,r=0;for(let o=i>>>7;o>0;o>>>=7)r++;return r>0&&(this.#r(r),this.#e.
copyWithin(n+r,n,n+i)),this.#t=n-1,this.#n(i),this.#t+=i,this}take(){let e=this.#e.slice(0,this.#t);return this.clear(),
e}clear(){this.#t=0,this.#e.length>Fn&&(this.#e=new Uint8Array(It))}#s(e,t){if(t.length>127)return!1;let n=this.#t;this.#i(
e,W),this.#n(t.length),this.#r(t.length);for(let i=0;i<t.length;i++){let r=t.charCodeAt(i);if(r>127)return this.#t=n,!1;
this.#e[this.#t++]=r}return!0}#i(e,t){this.#r(2*zn),this.#n(e<<3|t)}#n(e){for(;e>127;e=Math.floor(e/128))this.#e[this.#t++]=
e%128|128;this.#e[this.#t++]=e}#r(e){if(this.#t+e<=this.#e.length)return;let t=new Uint8Array(Math.max(2*this.#e.length,
this.#t+e));t.set(this.#e),this.#e=t}},Ke=new P;function X(s){return Ke.clear(),s(Ke),Ke.take()}var B=class{#e;#t=0;#s;#i=-1;#n=ue;constructor(e){
this.#e=new Uint8Array(e.buffer,e.byteOffset,e.length),this.#s=e.length}next(){if(this.#t===this.#i&&this.#r(),this.#t===
this.#s)return 0;let e=this.uint();if(e<8||e>4294967295)throw new RangeError("a field has no valid number");return this.#n=
e&7,this.#i=this.#t,e>>>3}uint(){for(let e=0,t=1;t<2**64;t*=128){let n=this.#e[this.#o(1)];if(e+=(n&127)*t,n<128)return e}
throw new RangeError("an integer is too long")}bool(){return this.uint()!==0}uint64(){let e=this.#t,t=this.uint();return Number.
isSafeInteger(t)?BigInt(t):this.#e.subarray(e,this.#t).reduceRight((i,r)=>i<<7n|BigInt(r&127),0n)}sint64(){let e=this.uint64();
return e>>1n^-(e&1n)}bytes(){return this.#e.slice(this.#o(this.uint()),this.#t)}text(){return k(this.#e.subarray(this.#o(
this.uint()),this.#t))}message(e){let t=this.#s,n=this.#o(this.uint()),i=this.#t;this.#t=n,this.#s=i;let r=e(this);return this.#t=
i,this.#s=t,r}packed(e){if(this.#n!==W)return e();this.message(()=>{for(;this.#t<this.#s;)e()})}#r(){if(this.#n===ue)this.
uint();else if(this.#n===W)this.#o(this.uint());else if(this.#n===Un)this.#o(8);else if(this.#n===Hn)this.#o(4);else throw new RangeError(
"a field has an unknown type")}#o(e){if(e>this.#s-this.#t)throw new RangeError("the message is cut short");return this.#t+=
e,this.#t-e}};var Kn=(8<<20)-128,jn=65472,Vn={"==":L.equal,"!=":L.not_equal,"<":L.less,"<=":L.less_or_equal,">":L.greater,">=":L.greater_or_equal};
function x(s){let e=X(t=>ne(t,s));if(e.length>Kn)throw new m(S("request_too_large",`${e.length} bytes are too many`));return e}
var Ct=({keyspace:s,name:e},t)=>x({get:{keyspace:s,partition:e,key:t}}),je=({keyspace:s,name:e},t,n,i)=>x({scan:{keyspace:s,
partition:e,limit:n,reverse:i,...Ye(t)}}),Lt=({keyspace:s,name:e},t)=>x({count:{keyspace:s,partition:e,...Ye(t)}}),qt=({
keyspace:s,name:e},t)=>x({outcome:{keyspace:s,partition:e,requestId:t}}),Pt=({keyspace:s,name:e},t="",n)=>x({watch:{keyspace:s,
partition:e,prefix:t,after:n}}),Nt=s=>x({feed:s}),Ot=({keyspace:s,name:e},t,n,i,r)=>x({put:{keyspace:s,partition:e,requestId:t,
key:n,value:i,ttlMs:fe(r)}}),$t=({keyspace:s,name:e},t,n)=>x({delete:{keyspace:s,partition:e,requestId:t,key:n}});function Dt({
keyspace:s,name:e},t,n,i){Xe(n.length+i.length);let[r,o]=[n.map(Zt),i.map(We)];return x({transact:{keyspace:s,partition:e,
requestId:t,conditions:r,actions:o}})}function he(s,e){let t=e.map(n=>({keyspace:n.in.keyspace,partition:n.in.name,requestId:"",
conditions:(n.when??[]).map(Zt),actions:(n.do??[]).map(We)}));return Xe(t.reduce((n,i)=>n+1+i.conditions.length+i.actions.
length,0)),x({trade:{requestId:s,parts:t}})}function Bt({keyspace:s,name:e},t,n,i,r){Xe(r.length);let[o,a]=[fe(i),r.map(
We)];return x({issuePartition:{keyspace:s,prefix:e,requestId:t,zone:n,lifetimeMs:o,actions:a}})}var Ut=({keyspace:s,name:e},t)=>x(
{deletePartition:{keyspace:s,partition:e,requestId:t}}),Ht=({keyspace:s,name:e},t,n)=>x({expirePartition:{keyspace:s,partition:e,
requestId:t,ttlMs:fe(n)}}),zt=({keyspace:s,name:e},t)=>x({createPartition:{keyspace:s,partition:e,site:t}}),Ft=({keyspace:s,
name:e})=>x({locate:{keyspace:s,partition:e}}),Ve=()=>1+Math.floor(Math.random()*2**52),Gt=({keyspace:s,name:e},t)=>x({move:{
keyspace:s,partition:e,site:t,moveId:Ve()}}),Kt=({keyspace:s,name:e},t)=>x({pin:{keyspace:s,partition:e,site:t,moveId:Ve()}}),
jt=({keyspace:s,name:e})=>x({pin:{keyspace:s,partition:e,moveId:Ve()}}),Vt=(s,e,t)=>X(n=>yt(n,{token:s,site:e,inParts:t}));
function Yt(s,{tag:e,timeoutMs:t,request:n,isTraced:i}){s.message(wt,r=>ne(r,{tag:e,timeoutMs:t,trace:i||void 0}).raw(n))}
var Wt=s=>$e(s,{ping:!0}),Xt=(s,e)=>$e(s,{demand:e}),Ye=({start:s="",end:e,prefix:t=""})=>({start:s,end:e,prefix:t});function Zt(s){
let{key:e}=s;if(s.test==="exists")return{key:e,exists:s.exists};let t=Vn[s.is];if(t===void 0)throw new RangeError(`${s.is}\
 is not a comparison`);switch(s.test){case"version":return{key:e,compare:t,version:s.operand};case"value":return{key:e,compare:t,
value:s.operand};case"integer":return{key:e,compare:t,integer:s.operand}}}function We(s){switch(s.kind){case"put":return{
put:{key:s.key,value:s.value,ttlMs:fe(s.ttlMs)}};case"remove":return{delete:s};case"add":return{add:s};case"get":return{
get:s};case"max":return{max:s};case"removeRange":return{deleteRange:{limit:Yn(s.limit),...Ye(s)}}}}function Xe(s){if(!(s<=
jn))throw new m(S("too_many_steps",`${s} steps are too many`))}function fe(s){if(s!==void 0){if(typeof s!="number"||s<0)
throw new RangeError(`${s} is not a time in milliseconds`);return Math.ceil(s)}}function Yn(s){if(s===void 0||typeof s==
"number"&&s>=1)return s;throw new RangeError(`${s} is not a limit: it must be at least 1`)}var Wn=2e3;async function*Jt(s,e,t,{zones:n,leaseMs:i,signal:r}){if(i!==void 0&&!(i>=1))throw new RangeError("leaseMs is\
 not a time");let o=new AbortController,a=r?AbortSignal.any([r,o.signal]):o.signal,c=Math.floor(Math.random()*Number.MAX_SAFE_INTEGER),
d=new Map,u=[],h=()=>{},l=(f,w,p={})=>{let M={keyspace:e,group:t,consumer:c,node:f,receipt:d.get(f)??"",leaseMs:w};return s.
call("watch",R(e,`~feed~${f}`),Nt(M),p)},g=f=>{if(!s.topology.nodes.has(f))return void d.delete(f);de(s,a,()=>l(f,i&&Math.
ceil(i),{signal:a,timeoutMs:ze})).then(p=>u.push({...p,node:f}),p=>u.push({error:p})).then(()=>h())};try{for(let f;;){if(f!==
s.topology){f=s.topology;for(let C of Xn(s,n).filter($s=>!d.has($s)))d.set(C,void 0),g(C)}for(;u.length===0;)await new Promise(
C=>h=C);let w=u.shift();if("error"in w)throw w.error;let{node:p,records:M,receipt:A}=w;d.set(p,void 0),M.length>0&&(yield{
records:M,ack:()=>{d.set(p,A)}}),g(p)}}finally{o.abort();let f=w=>l(w,0,{timeoutMs:Wn,isPatient:!1});await Promise.allSettled(
[...d.keys()].map(f))}}function Xn(s,e=[]){let t=[...s.topology.nodes.values()],n=e.find(i=>!t.some(r=>r.zone===i));if(n!==
void 0)throw new m(S("no_such_site",`there is no zone named "${n}"`));return t.filter(i=>e.length===0||e.includes(i.zone)).
map(i=>i.id)}var Z=s=>({test:"exists",key:s,exists:!0}),N=s=>({test:"exists",key:s,exists:!1});function Qt(s,e,t){return{test:"versio\
n",key:s,is:e,operand:t}}function U(s,e,t){return{kind:"put",key:s,value:e,ttlMs:t?.ttlMs}}var J=s=>({kind:"remove",key:s}),es=(s,e)=>({kind:"add",
key:s,delta:e});function ts({name:s,...e}){return X(t=>xt(t,{...e,partition:s}))}function ss(s){let{partition:e,...t}=kt(new B(s));return{
...t,name:e}}var ge="~transfer/out/",le="~transfer/in/";async function ns(s,e,t){let{id:n,source:i,destination:r,value:o}=s,a=[Z(le+n),
N(e)],c=await pe(r.transact([J(le+n),U(e,o)],{...t,when:a}));return c?.applied===!1&&c.failedCondition===1?"blocked":(await pe(
i.delete(ge+n,t)),c?void 0:"destination_finished")}async function is(s,e){let t=0;for await(let{id:n,record:i}of Je(s,le,
e)){let r=s.sibling(i);if((await pe(r.get(i.key,e)))?.version===i.version)continue;let a=r.get(ge+n,e).then(c=>!c);await pe(
a)&&(await s.delete(le+n,e),t++)}return t}async function*Je(s,e,t){for await(let{key:n,value:i}of s.scan({...t,prefix:e})){
let r;try{r=ss(i)}catch{throw new m(S("malformed",`${n} in ${s} is not a transfer's record`))}yield{id:n.slice(e.length),
record:r}}}function pe(s){return s.catch(e=>D(e,"finished")?void 0:Promise.reject(e))}var H="~transfer/held/",Qe="~transfer/done/",Jn=6e5,Qn={missing:"the item is not in the source, or changed while the tra\
nsfer began",occupied:"the destination's key is in use",not_begun:"the transfer did not begin",blocked:"the destination'\
s key came into use: free it, or finish the transfer with another",destination_finished:"the destination has finished, a\
nd takes no item",interrupted:"the transfer was interrupted, so finish the source's unfinished transfers"},z=class extends Error{name="\
TransferError";reason;constructor(e,t){super(Qn[e]+(t?`: ${t.message}`:""),t&&{cause:t}),this.reason=e}},me=class{id;source;sourceKey;destination;key;value;constructor(e,t,n){
let{keyspace:i,name:r,sourceKeyspace:o,sourceKey:a}=n;this.id=e,this.source=t,this.sourceKey=a||void 0,this.value=n.value,
!a||o===t.keyspace?[this.destination,this.key]=[t.sibling(n),n.key]:i===o?[this.destination,this.key]=[t.sibling({keyspace:t.
keyspace,name:r}),n.key]:[this.destination,this.key]=[t,a]}async finish({as:e=this.key,...t}={}){let n=we(t),r=await(this.
sourceKey?this.#e(k(e),this.sourceKey,n):ns(this,e,n)).catch(et("interrupted"));if(r)throw new z(r)}async#e(e,t,n){let i="\
blocked";try{if((await this.#t(this.destination,e,"delivered",n)).applied)return}catch(a){if(!D(a,"finished"))throw a;await this.#t(
this.source,t,"returned",n),i="destination_finished"}if(await this.source.get(H+this.id,n))return i;let r=await this.source.
get(Qe+this.id,n);if(r)return r.text==="delivered"?void 0:"destination_finished";let o="the source has neither the parce\
l nor its receipt";throw new m({reason:"request_id_expired",fate:"unknown",message:o})}#t(e,t,n,i){let r=U(Qe+this.id,n,
{ttlMs:Jn}),o={when:[Z(H+this.id)],do:[J(H+this.id),r]};return fs(this.source,o,e,us(t,this.value),i)}};async function rs(s,e,t,n){
let i=await s.get(e,n).catch(et("not_begun"));if(!i)throw new z("missing");await hs(s,ds(i),t,us(n.as??i.key,i.value),n)}
async function os(s,e,t,n){let i=s.newRequestId(),r={keyspace:t.keyspace,name:t.name,key:k(n.as??e.key),value:Uint8Array.
from(e.value),sourceKeyspace:s.keyspace,sourceKey:e.key},o=ds(e);return o.when.push(N(H+i),N(Qe+i)),o.do.push(U(H+i,ts(r))),
await hs(s,o,t,{when:[N(r.key)],do:[]},n),new me(i,s,r)}async function as(s,e){let[t,n]=[[],we(e)];for(let i of[ge,H])for await(let{
id:r,record:o}of Je(s,i,n))t.push(new me(r,s,o));return t}function cs(s,e){return is(s,we(e))}function ds({key:s,version:e}){
return{when:[Z(s),Qt(s,"==",e)],do:[J(s)]}}function us(s,e){return{when:[N(s)],do:[U(s,e)]}}async function hs(s,e,t,n,i){
let r=await fs(s,e,t,n,we(i)).catch(o=>et(o?.fate==="unknown"?"interrupted":"not_begun")(o));if(!r.applied)throw new z(r.
failedCondition<e.when.length?"missing":"occupied")}function fs(s,e,t,n,i){let r=s.keyspace===t.keyspace&&s.name===t.name?
[{in:s,when:[...e.when,...n.when],do:[...e.do,...n.do]}]:[{in:s,...e},{in:t,...n}];return s.trade(r,i)}var we=({signal:s,
timeoutMs:e,onTrace:t})=>({signal:s,timeoutMs:e,onTrace:t});function et(s){return e=>{throw e instanceof m?new z(s,e):e}}var ti=1e3,ye=class s{keyspace;name;#e;#t;constructor(e,t,n){this.keyspace=t,this.name=n,this.#e=e,this.#t=R(t,n)}toString(){
return this.#t.name}async get(e,t){return(await this.lookUp(e,t)).item}async lookUp(e,t){return this.#n("read",Ct(this,e),
t)}scan(e={}){return this.#s(Q(e))}async*#s(e){let{limit:t=1/0,start:n,end:i}=e;for(;t>0;){let r=Math.min(t,ti),{items:o,
next:a}=await this.page({...e,start:n,end:i,limit:r});if(yield*o,a===void 0)return;t-=o.length,e.reverse?i=a:n=a}}async page(e={}){
let t=je(this,e,e.limit,e.reverse);return this.#n("read",t,e)}async count(e={}){return(await this.#n("read",Lt(this,e),e)).
count}async put(e,t,n){return this.#r(n,i=>Ot(this,i,e,t,n?.ttlMs))}async delete(e,t){let n=await this.#r(t,i=>$t(this,i,
e));return n.applied&&n.results[0]===!0}async add(e,t,n){return(await this.transact([es(e,t)],n)).results[0]}async transact(e,t){
return this.#r(t,n=>Dt(this,n,t?.when??[],e))}async outcome(e,t){let n=qt(this,e),{written:i,rejected:r}=await this.#n("\
read",n,t);return r?{applied:!1,rejection:new m(r)}:i}async destroy(e){return this.#r(e,t=>Ut(this,t))}async expireIn(e,t){
return this.#r(t,n=>Ht(this,n,e??void 0))}watch(e){return si(this.updates(e))}updates(e={}){return Fe(this.#i,Q(e))}snapshot(e={}){
return Ge(this.#i,Q(e))}mirror(e={}){return Rt(this.#i,Q(e))}async create(e=this.#e.dispatcher.identity.site,t){return this.#n(
"placement",zt(this,e),t)}async locate(e){return this.#n("read",Ft(this),e)}async moveTo(e,t){return this.#n("placement",
Gt(this,e),t)}async pin(e,t){return this.#n("placement",Kt(this,e),t)}async unpin(e){return this.#n("placement",jt(this),
e)}transfer(e,t,n={}){return rs(this,e,t,Q(n))}beginTransfer(e,t,n={}){return os(this,e,t,n)}unfinishedTransfers(e={}){return as(
this,e)}sweepTickets(e={}){return cs(this,e)}sibling({keyspace:e,name:t}){return new s(this.#e,e,t)}trade(e,t){return this.#r(
t,n=>he(n,e))}newRequestId(){return this.#e.newRequestId()}get#i(){return{page:(e,t,n)=>this.#n("read",je(this,e,t),{signal:n,
isPatient:!0}),step:(e,t,n)=>this.#n("watch",Pt(this,e,t),n),pause:(e,t)=>this.#e.pause(e,t)}}#n(e,t,n){return this.#e.call(
e,this.#t,t,n)}#r(e,t){let n=e?.requestId,i=n||this.#e.newRequestId(),r=this.#e.call("write",this.#t,t(i),e,i);return n?
r.catch(o=>Y(o,n)):r}};function Q(s){let e=g=>g instanceof Uint8Array?k(g):g,{prefix:t,start:n,end:i,as:r,reverse:o,limit:a,
after:c,signal:d,timeoutMs:u,onTrace:h}=s;return{...{prefix:e(t),start:e(n),end:e(i),as:e(r)},reverse:o,limit:a,after:c,
signal:d,timeoutMs:u,onTrace:h}}async function*si(s){for await(let{changes:e}of s)yield*e}var xe=class{#e;constructor(e){this.#e=e}get site(){return this.#e.dispatcher.identity.site}get zone(){return this.topology.
zones.find(e=>e.sites.includes(this.site)).name}get topology(){return this.#e.topology}get stats(){return{...this.#e.dispatcher.
stats}}partition(e,t){return new ye(this.#e,e,k(t))}async issue(e,t,n){let{lifetimeMs:i,prefix:r="",requestId:o}=n;if(o&&
!n.birthZone){let w="with a requestId, give the birthZone of its first attempt";throw new m(S("malformed",w))}let a=n.birthZone||
this.zone,c=o||this.newRequestId(),d={keyspace:e,name:k(r)},u=Bt(d,c,a,i,t),h=R(e,c),{name:l,...g}=await this.#e.call("w\
rite",h,u,n,c).catch(w=>Y(w,o,a));g.leader!==void 0&&this.#e.dispatcher.noteLeader(R(e,l),g.leader);let f=g.results;return{
...g,results:f,partition:this.partition(e,l)}}async trade(e,t){let n=t?.requestId,i=n||this.#e.newRequestId(),r=R(e[0]?.
in.keyspace??"",e[0]?.in.name??""),o=this.#e.call("write",r,he(i,e),t,i);return n?o.catch(a=>Y(a,n)):o}feed(e,t,n={}){return Jt(
this.#e,e,t,n)}newRequestId(){return this.#e.newRequestId()}setToken(e){this.#e.dispatcher.setIdentity({token:e.trim(),site:this.
site},this.topology)}setSite(e){this.#e.setSite(e)}close(){this.#e.close()}[Symbol.dispose](){this.close()}};var ls={now:()=>performance.now(),random:Math.random,setTimer(s,e){let t=setTimeout(e,s);return()=>clearTimeout(t)}},T=(s,e)=>e*
(1+s.random())/2;function F(s,e,t){return new Promise(n=>{if(t?.aborted)return n();let i=()=>{r(),t?.removeEventListener(
"abort",i),n()},r=s.setTimer(e,i);t?.addEventListener("abort",i)})}var ps="7400";function gs(s){let e=s.map(t=>t.trim()).filter(Boolean);if(e.length===0)throw new TypeError("give the addr\
ess of at least one node");return e.map(t=>{let n=ms(t.includes("://")?t:`https://${ni(t)}`);if(n&&/^https?:$/.test(n.protocol)&&
!n.username&&!t.endsWith(":"))return n.origin;throw new TypeError(`"${t}" is not an address: write HOST, HOST:PORT, [IPV\
6]:PORT or a URL`)})}function ni(s){let e=s.replace(/\/+$/,""),[,t="",n]=/^(.*):(\d+)$/.exec(e)??[],i=n&&(!tt(e)||tt(t)&&
n===ps),[r,o]=i?[t,n]:[e,ps];return tt(r)?`[${r}]:${o}`:`${r}:${o}`}var tt=s=>ms(`https://[${s}]`)!==void 0;function ms(s){
try{return new URL(s)}catch{return}}var ii=200,ri=2e3;async function G(s,e){let{urls:t,signal:n,timeoutMs:i,site:r=""}=e,o={authorization:`Bearer ${e.token}`};
/^[ -~]+$/.test(r)&&(o["edgeward-site"]=r);let a=s.now();s.lookUp&&await s.lookUp(t,n);let c=new AbortController,d=y("un\
reachable",`none of these answered: ${t.join(", ")}`),u,h=()=>c.abort(),l=s.setTimer(i,h);n?.addEventListener("abort",h),
n?.aborted&&h();let g=new Map,f=async w=>{g.set(w,s.now()+ri);try{let p=await s.get(`${w}/v1/get-topology`,o,c.signal);u??=
{...oi(JSON.parse(p),e),url:w,tookMs:s.now()-a},h()}catch(p){if(c.signal.aborted)return;d=p instanceof m?p:{...y("unreac\
hable",`${w}: ${p}`),cause:p},d.fate==="refused"&&h()}g.delete(w)};for(let w=0;!c.signal.aborted;w++){let p=t[w%t.length],
M=F(s,ii,c.signal),A=s.now()<(g.get(p)??0)?M:f(p);await(w+1<t.length?Promise.race([A,M]):M)}if(l(),n?.removeEventListener(
"abort",h),u)return u;throw new m(n?.aborted?V(n):d)}function oi(s,{urlOf:e}){if(s.error){let{reason:a="unspecified",fate:c,
message:d=""}=s.error;throw new m({reason:a,message:d,fate:c==="refused"?c:"retry"})}let t=new Map;for(let a of s.zones)
for(let c of a.sites)for(let{id:d=0,client_address:u,public_url:h}of c.nodes??[]){let l=e(u,h||void 0);t.set(d,{id:d,url:l,
site:c.name,zone:a.name})}let n=s.zones.map(({name:a,sites:c,round_trips_ms:d=[]})=>({name:a,sites:c.map(u=>u.name),roundTripsMs:d})),
{cluster:i="",catalog_version:r=0,node:o=0}=s;return{topology:{cluster:i,catalogVersion:r,zones:n,nodes:t},node:t.get(o)}}var ai=1e3,ci=2,ws={seeds:[],follow:s=>s.topology};async function ys(s,e,{topology:t,node:n,url:i,tookMs:r},o){let a=[...t.
nodes.values()],c=t.zones.find(p=>p.sites.includes(o)),d=a.filter(p=>p.zone===c?.name),u=d.find(p=>p===n)??d[0],h=n??u,l=e.
urls.filter(p=>a.every(M=>M.url!==p));if(!c||!h||!l.includes(i))return ws;let f=[...new Set([h,...d.slice(0,ci)])].map(p=>p.
url);try{return await G(s,{...e,urls:f,timeoutMs:ai+2*r}),ws}catch(p){if(!(p instanceof m)||e.signal?.aborted)throw p}let w={
seeds:l,url:i,follow(p){l.includes(p.url)&&(w.url=p.url);let M=new Map(p.topology.nodes);for(let A of u?[u]:p.topology.nodes.
values())M.set(A.id,{...A,url:w.url});return{...p.topology,nodes:M}}};return w}var di={firstRetry:0,laterRetry:1e3,overdueHedge:1e3,stallHedge:1800},Me=class{#e=2e3;#t;constructor(e){this.#t=e}onSuccess(e){
this.#e=Math.min(this.#e+.2+Number(e),2e3)}onTick(e){this.#e=Math.min(this.#e+(e-this.#t)*.1,2e3),this.#t=e}spend(e){let t=this.#e>=
di[e]+1;return t&&this.#e--,t}};var ui={calls:{least:30,most:30},recovery:{least:200,most:200},watches:{least:200,most:5e3},nothing:{least:2e3,most:16e3}},
hi=.75,_={None:0,Stalled:1,Silent:2,Dead:3},Se=class{#e;#t=_.None;#s;#i;#n;#r;#o=0;#a=0;#d=-1/0;#c;constructor(e,t){this.#s=
this.#r=e,this.#e=t}get roundTripMs(){return this.#e}get suspicion(){return this.#t}get uploadMs(){return this.#a*1e-4}isStarved(e){
return e<this.#d}isInSlowMessage(e){return e-(this.#c??e)>=this.#e+20}onSent(e,t,n){this.#a+=t,this.#s=Math.min(this.#s,
e+this.#h(n,"batch"))}onHeard(e,t,n){if(this.#c=t==="part"?this.#c??e:void 0,t==="pong"&&this.#i!==void 0){let i=Math.min(
e-this.#i,4*this.#e+4);this.#e+=(i-this.#e)/4,this.#i=void 0}this.#u(e)>=120&&(this.#d=e+5e3),t!=="part"&&(this.#o=Math.
max(e-this.#r,hi*this.#o),this.#r=e),this.#s=e+this.#h(n,t),this.#n=void 0,this.#a=0,this.#t=_.None}onSaidDown(){this.#n&&
(this.#n.isSaidDown=!0)}takePing(e){return this.#n||e<this.#s?!1:(this.#i??=e,this.#n={since:e,excusedMs:this.uploadMs},
!0)}judge(e,t,n){if(!this.#n)return;this.#n.excusedMs+=Math.min(t,e-this.#n.since);let i=this.#u(e),r=n?3e3:0,o=4+this.#e/
2,a=this.#n.isSaidDown?Math.min(o,120):120,c=_.None;return i>=2e3+r?c=_.Dead:i>=a+r?c=_.Silent:i>=o&&(c=_.Stalled),c>this.#t?
this.#t=c:void 0}#u(e){return this.#n?e-(this.#n.since+this.#n.excusedMs+this.#e):0}#h(e,t){if(t==="part")return 100;let{
least:n,most:i}=ui[e];return Math.min(e!=="calls"||t==="pong"?Math.max(2*this.#o,n):2*this.#e+4,i)}};var fi=16<<20;function Ms(s){return new Map(Object.entries(s).map(([e,t])=>[t,e]))}var li=Ms($),pi=Ms(mt),Ee=class{#e;read(e){
let t=xs(e);if(!t.part)return t;let n=(this.#e??=new P).raw(t.part.bytes);if(n.length>fi)throw new RangeError("a batch i\
s too large");return t.part.isLast?xs(n.take()):void 0}};function xs(s){let e=Et(new B(s)),{callLimit:t,destinationLimit:n,
maxWaitMs:i,minTimeMs:r,avoid:o,slow:a}=e,{catalogVersion:c,pong:d,receiving:u,down:h}=e,l={callLimit:t,destinationLimit:n,
maxWaitMs:i,minTimeMs:r,avoid:o,slow:a},g={replies:e.replies.map(gi),advice:l,catalogVersion:c,pong:d,receiving:u,down:h};
return e.part.length>0&&(g.part={bytes:e.part,isLast:!1}),e.lastPart.length>0&&(g.part={bytes:e.lastPart,isLast:!0}),e.error&&
(g.error=nt(e.error)),g}function gi(s){let e={tag:s.tag,response:mi(s)};s.successor!==void 0&&(e.successor=s.successor),
s.error&&(e.error=nt(s.error));for(let t of s.trace){let[n,i]=[e.stages??={},oe[t.stage]??"unknown"];n[i]=(n[i]??0)+t.micros/
1e3}return e}function mi(s){if(s.write)return st(s.write);if(s.get){let{version:e,leader:t,item:n}=s.get;return{version:e,
leader:t,item:n&&ee(n)}}if(s.scan)return{...s.scan,items:s.scan.items.map(ee)};if(s.watch)return{...s.watch,changes:s.watch.
changes.map(xi)};if(s.feed)return{...s.feed,records:s.feed.records.map(Mi)};if(s.outcome){let{leader:e,written:t,rejected:n}=s.
outcome;return{leader:e,written:t&&st(t),rejected:n&&nt(n)}}if(s.location){let{version:e,leader:t,site:n,zone:i,bytes:r,
pinned:o}=s.location;return{version:e,leader:t,site:n,zone:i,bytes:r,pinned:o}}return s.issued?Si(s.issued):s.count}var nt=({
reason:s,fate:e,message:t,leader:n,retryAfterMs:i})=>({reason:li.get(s)??"unspecified",fate:pi.get(e)??"unknown",message:t,
leader:n,retryAfterMs:i||void 0}),wi=864e13;function ee({key:s,value:e,version:t,expiresAtMs:n}){return new re(s,e,t,n===
void 0?void 0:new Date(Math.min(n,wi)))}function st({version:s,leader:e,failedCondition:t,results:n}){return t===void 0?
{applied:!0,version:s,leader:e,results:n.map(yi)}:{applied:!1,version:s,leader:e,failedCondition:t}}var yi=s=>s.existed??
s.sum??s.max??s.deletedRange??(s.got?.item&&ee(s.got.item)),xi=({version:s,edits:e})=>({version:s,edits:e.map(t=>Ss(t,s))});
function Ss({kind:s,key:e,value:t,expired:n,expiresAtMs:i},r){switch(s){case se.put:return{kind:"put",key:e,item:ee({key:e,
value:t,version:r,expiresAtMs:i})};case se.deleted:return{kind:"deleted",key:e,expired:n};case se.partition_deleted:return{
kind:"partition_deleted",expired:n};default:throw new RangeError(`an edit is of the unknown kind ${s}`)}}function Mi(s){
let{partition:e,edition:t,version:n,pinned:i}=s,r=s.expiresAtMs===void 0?void 0:new Date(s.expiresAtMs),[o,a]=[{partition:e,
edition:t,version:n,expiresAt:r,pinned:i},new Date(s.timeMs)];switch(s.event){case q.change:{let c=s.edits.map(l=>{let{oldValue:g,
oldValueOmitted:f=!1}=l;return{...Ss(l,n),oldValue:g,oldValueOmitted:f}}),d=s.tradeId?{id:s.tradeId,partners:s.partners}:
void 0,[u,h]=[s.subject||void 0,s.requestId||void 0];return{...o,event:"change",time:a,subject:u,requestId:h,trade:d,edits:c,
wasEmpty:s.wasEmpty}}case q.settings:return{...o,event:"settings",step:s.step,time:a,subject:s.subject||void 0};case q.gap:
return{...o,event:"gap",after:s.after};case q.restored:return{...o,event:"restored",time:a};case q.replaced:return{...o,
event:"replaced",time:a};case q.state:return{...o,event:"state",start:s.start,end:s.end,items:s.items.map(ee)};default:throw new RangeError(
`a record is of the unknown event ${s.event}`)}}function Si({partition:s,endsAtMs:e,write:t}){let n=t&&st(t);if(!n?.applied)
throw new RangeError("a new partition comes without its first write");return{...n,name:s,endsAt:new Date(e)}}var ke=class{#e=[];#t=[];push(e){this.#e.push(e)}unshift(e){this.#t.push(e)}shift(){return this.#t.length===0&&([this.#t,
this.#e]=[this.#e.reverse(),this.#t]),this.#t.pop()}},K=class{#e;#t=new Map;#s=new ke;#i=0;#n=0;constructor(e){this.#e=e}get size(){
return this.#i}push(e){let t=this.#e(e);this.#t.get(t)?.add(e)||(this.#t.set(t,new Set([e])),this.#s.push(t)),this.#i++}shift(){
let e=this.#r();if(e===void 0)return;let t=this.#s.shift(),n=this.#t.get(t);n.delete(e),this.#i--;let[i]=n,r=this.#r(),o=i&&
r&&r.waitingSince-i.waitingSince>250;return this.#n=o?(this.#n+1)%4:0,i===void 0?this.#t.delete(t):this.#n>0?this.#s.unshift(
t):this.#s.push(t),e}#r(){for(let e;(e=this.#s.shift())!==void 0;){let[t]=this.#t.get(e);if(t!==void 0)return this.#s.unshift(
e),t;this.#t.delete(e)}}delete(e){!this.#t.get(this.#e(e))?.delete(e)||--this.#i>0||(this.#t.clear(),this.#s=new ke)}leading(e){
let t=[];for(let n of this.#t.values())for(let i of n){if(!e(i))break;t.push(i)}return t}},_e=class{#e=new Map;#t=new Map;#s;constructor(e){
this.#s=Math.floor(e)}set(e,t){this.clear(e);let n=Math.max(Math.ceil(t),this.#s);this.#e.set(e,n),this.#t.get(n)?.add(e)||
this.#t.set(n,new Set([e]))}clear(e){let t=this.#e.get(e);if(t===void 0)return;this.#e.delete(e);let n=this.#t.get(t);n.
delete(e),n.size===0&&this.#t.delete(t)}takeDue(e){let t=[],n=i=>this.#t.get(i)?.forEach(r=>t.push(r));if(e-this.#s<1e3)
for(let i=this.#s;i<=e;i++)n(i);else for(let i of this.#t.keys())i<=e&&n(i);this.#s=Math.floor(e)+1;for(let i of t)this.
clear(i);return t}};var ve=class{#e=new Map;#t=new Map;get holdsNone(){return this.#t.size===0}isClear(e,t){return!this.#t.has(e)&&this.#s(e)<
t}countAwaited(e,t){let n=this.#s(e)+t;n>0?this.#e.set(e,n):this.#e.delete(e)}hold(e){let t=this.#t.get(e.destination)??
new K(n=>n.route.name);this.#t.set(e.destination,t),t.push(e)}release(e){for(let[t,n]of this.#t)if(!(this.#s(t)>=e))return this.#t.
delete(t),n.size>1&&this.#t.set(t,n),n.shift()}delete(e){let t=this.#t.get(e.destination);t?.delete(e),t?.size===0&&this.#t.
delete(e.destination)}leading(e){return[...this.#t.values()].flatMap(t=>t.leading(e))}#s(e){return this.#e.get(e)??0}};var Ei=65536,ki=262144,_i=20,Es={callLimit:0,destinationLimit:0,maxWaitMs:0,minTimeMs:0,avoid:!1,slow:!1},E={Good:0,Slow:1,
Avoided:2,Unreachable:3},be=class{node;keepalive;#e;#t;#s=new P;#i=new ve;#n=new K(e=>e.route.name);#r=new Set;#o=0;#a=Es;#d=0;#c=0;#u=-1/0;constructor(e,t,n,i){
this.node=e,this.keepalive=n,this.#e=t,this.#t=i}get standing(){return this.#a===Es||this.keepalive.suspicion>=_.Silent?
E.Unreachable:this.#a.avoid?E.Avoided:this.#a.slow?E.Slow:E.Good}get isStalled(){return this.keepalive.suspicion!==_.None}get isInExcess(){
return this.#a.maxWaitMs>0}get hasRoom(){return this.#i.holdsNone&&this.#h}get isIdle(){return this.#r.size===0&&!this.#l}get awaited(){
return[...this.#r]}get held(){return this.#g(()=>!0)}movable(e){return this.held.filter(t=>this.#a.avoid||this.#y(e,t))}advise(e){
this.#a=e}onHeard(e,t){this.keepalive.onHeard(e,t,this.#w),this.sendHeld(e)}pingIfDue(e){let t=this.keepalive.takePing(e);
return t&&Wt(this.#M(0)),t}noteNewCall(){this.#c++}offer(e,t){let n=this.#y(e,t);if(this.#i.isClear(t.destination,this.#f)&&
n)return this.#x(e,t);t.place="held",t.node=this.node,n?this.#i.hold(t):this.#n.push(t),this.#t.set(t,t.cutoff),this.keepalive.
onSent(e,0,"calls")}sendHeld(e){for(;this.#l;){let n=this.#a.minTimeMs===0&&this.#n.size>0&&this.#h?this.#n.shift():this.#i.
release(this.#f);if(!n)return;this.#y(e,n)?this.#x(e,n):this.#n.push(n)}}findExcess(e){return!this.isInExcess||e<this.#u?
[]:(this.#u=e+_i,this.#g(t=>e-t.waitingSince>this.#a.maxWaitMs))}forget(e){e.place==="held"&&[this.#i,this.#n].forEach(t=>t.
delete(e)),this.#r.delete(e)&&(this.#i.countAwaited(e.destination,-1),e.kind==="watch"&&this.#o--)}close(){this.#s.clear()}get#h(){
return this.#f===1/0}get#f(){return this.standing>E.Slow||this.#e.bufferedAmount>=ki?0:this.#d<this.#a.callLimit?1/0:Math.
min(this.#a.destinationLimit,(this.#r.size-this.#o)/2)}get#l(){return!this.#i.holdsNone||this.#n.size>0}get#w(){return this.#r.
size>this.#o||this.#l?"calls":this.#a.avoid||this.#a.slow?"recovery":this.#o>0?"watches":"nothing"}#y(e,t){return this.#a.
minTimeMs===0||t.hasTimeLeft(e,this.#a.minTimeMs)}#g(e){return this.#n.leading(e).concat(this.#i.leading(e))}#x(e,t){let n=t.
beginAttempt(e,this.node,this.keepalive.roundTripMs);Yt(this.#M(n.request.length),n),this.#d++,this.#r.add(t),this.#i.countAwaited(
t.destination,1),t.kind==="watch"&&this.#o++,this.keepalive.onSent(e,n.request.length,this.#w),this.#t.set(t,t.overdueAt(
e+this.keepalive.uploadMs))}#M(e){return this.#s.length+e>Ei&&this.#S(),this.#s.length===0&&queueMicrotask(()=>this.#S()),
this.#s}#S(){this.#s.length>0&&this.#e.send(Xt(this.#s,this.#c).take())}};var I=2,vi=3,bi=3e3,Ai=20,Ri=500,Ti=100,ks=3,it=s=>s.stream?.standing??E.Unreachable,Ae=s=>it(s)<=E.Slow,Re=class{#e;#t;#s=new Map;#i=[];#n=I;#r=[];#o=0;#a;#d=new Map;constructor(e,t){
this.#e=e,this.#t=t}setTopology(e,t,n){let i=this.#s,r=c=>i.get(c.id)?.node.url===c.url,o=Ii(t,n,c=>r(c)?-1:this.#e.random());
this.#s=new Map,this.#d=t.nodes,this.#i=o.map(({nodes:c,roundTripMs:d},u)=>({links:c.map(l=>{let g=r(l)?i.get(l.id):{node:l,
tier:u,since:e,failures:0};return g.tier=u,this.#s.set(l.id,g),g}),roundTripMs:d})),this.#c(Math.min(this.#n,o.length)),
this.#o=e;let a=new Set(this.#r);return[...i.values()].flatMap(c=>a.has(c)?[]:this.#l(e,c))}closeAll(e){return this.#c(I),
this.#o=e,this.#a=void 0,[...this.#s.values()].flatMap(t=>this.#l(e,t))}close(e,t,n){let i=this.#s.get(t),{failures:r}=i,
[o]=this.#l(e,i),a=Math.min(Ai*2**r,Ri);i.since=e+T(this.#e,a),i.failures=r+1,this.#t.onClosed(o,n)}stream(e){return this.#s.
get(e)?.stream}get streams(){return this.#r.map(e=>e.stream).filter(e=>e!==void 0)}get bestStanding(){return Math.min(E.
Unreachable,...this.#r.map(it))}get isSettled(){let e=this.#r;return e.some(Ae)&&!e.some(t=>t.socket&&!t.stream)}get siteLeader(){
return this.#a}wayTo(e){let t=this.#s.get(e);if(t&&t.tier<I&&Ae(t))return"direct";let n=this.#d.get(e);return n?`zone ${n.
zone}`:"unknown"}standIn(e,t){let n=r=>(this.#s.get(r)?.tier??1/0)<I,i=n(e)||n(t)?t:this.#a;return i===void 0?void 0:this.
stream(i)}noteLeader(e){this.#s.get(e)?.tier===0&&(this.#a=e)}isZoneStarved(e){let t=this.#r.filter(n=>n.tier<I);return 2*
t.filter(n=>n.stream?.keepalive.isStarved(e)).length>t.length}choose(e,t,n,i){let r=n===void 0?void 0:this.#s.get(n)?.node.
site,o,a=1/0,c=u=>{if(!Ae(u)||i?.(u.stream)===!1)return!1;let h=(u.node.id===n?8:0)+(u.tier>=I?4:0)+(it(u)===E.Slow?2:0)+
(u.node.site===r?1:0);return h<a&&(o=u.stream,a=h),h===0},d=t===void 0?void 0:this.#s.get(t);if(d&&d.tier<I&&c(d))return o;
for(let{links:u}of this.#i.slice(0,this.#n))if(u.some((h,l)=>c(u[(e+l)%u.length])))break;return o}maintain(e,t){this.#u(
e);for(let n of this.#r)if(!n.socket)e>=n.since&&this.#h(e,n);else if(!n.stream){if(n.since=Math.min(e,n.since+t),e-n.since<
bi)continue;this.close(e,n.node.id,y("unreachable",`${n.node.url} did not answer`))}}#c(e){this.#n=e,this.#r=this.#i.slice(
0,e).flatMap(t=>t.links)}#u(e){let t=this.#i[this.#n-1],n=this.#i.findIndex(i=>i.links.some(Ae));if(n<0){let i=Ti+ks*t.roundTripMs,
r=this.#r.every(o=>o.failures>0);this.#n<this.#i.length&&(r||e-this.#o>=i)&&(this.#c(this.#n+1),this.#o=e)}else if(this.#n>
Math.max(I,n+1)&&t.links.every(i=>i.stream?.isIdle??!0)){for(let i of t.links)this.#l(e,i);this.#c(this.#n-1)}}#h(e,t){let{
id:n,url:i}=t.node,r=l=>this.close(this.#e.now(),n,l),o=l=>r(y("unreachable",`${i}: ${l}`)),a=l=>(...g)=>{t.socket===h&&
l(...g)},c=new Ee,d=()=>t.stream&&this.#t.onHeard(t.stream),u=l=>{let g;try{g=c.read(l)}catch(f){return o(f)}if(!g)return d();
if(g.error)return r(g.error);this.#t.onHeard(t.stream??=this.#f(t,h),g)},h;try{h=this.#e.open(`${i.replace(/^http/,"ws")}\
/v1/stream`,"edgeward.v1",{onOpen:a(()=>h.send(this.#t.hello())),onBytes:a(d),onMessage:a(u),onClose:a(o)})}catch(l){return o(
l)}t.socket=h,t.since=e}#f(e,t){let n=this.#e.now(),i=(n-e.since)/(2*ks),r=new Se(n,Math.max(this.#i[e.tier].roundTripMs,
i));return e.failures=0,new be(e.node.id,t,r,this.#t.timers)}#l(e,t){let{socket:n,stream:i}=t;return Object.assign(t,{socket:void 0,
stream:void 0,since:e,failures:0}),i?.close(),n?.close(),i?[i]:[]}};function Ii(s,e,t){let n=s.zones.find(a=>a.sites.includes(
e));if(!n)throw new m(S("no_such_site",`there is no site named "${e}"`));let i=s.zones.map(({name:a},c)=>({nodes:[...s.nodes.
values()].filter(d=>d.zone===a),roundTripMs:n.roundTripsMs[c]??0})),[r]=i.splice(s.zones.indexOf(n),1),o=i.map(({nodes:a,
roundTripMs:c})=>({nodes:a.map(u=>({node:u,lot:t(u)})).sort((u,h)=>u.lot-h.lot).slice(0,vi).map(({node:u})=>u),roundTripMs:c}));
return[{...r,nodes:r.nodes.filter(a=>a.site===e)},{...r,nodes:r.nodes.filter(a=>a.site!==e)},...o.sort((a,c)=>a.roundTripMs-
c.roundTripMs)]}var Te=class{#e;#t;#s;#i=0;#n=0;#r;constructor(e,t){this.#e=e,this.#t=t,this.#o(e.now(),2)}get isStopped(){return!this.#s}hold(e){
this.#n++,this.#i>e+2&&this.#o(e,2)}release(){this.#n--}stop(){this.#s?.(),this.#s=void 0}#o(e,t){this.#s?.(),this.#i=e+
t,this.#s=this.#e.setTimer(t,this.#a)}#a=()=>{let e=this.#e.now(),t=Math.max(0,e-this.#i-3);this.#r??=e+Math.min(t,250);
let n=e>=this.#r;n&&(this.#r=void 0),this.#o(e,this.#n>0?2:50),this.#t(e,t,n)}};var _s=100,Ci=2e3,Li=1<<18,vs=S("closed","the client is closed"),Ie=class{stats={calls:0,retries:0,hedges:0,overloads:0,
silences:0};#e;#t;#s;#i;#n;#r;#o=new Map;#a=new Set;#d=new Map;#c;#u=y("unreachable","no node is serving");#h={version:0,
node:-1};#f=-1/0;constructor(e,t,n,i){let r=e.now();this.#e=e,this.#c=n,this.#t=i,this.#i=new _e(r),this.#r=new Me(r),this.#s=
new Re(e,{timers:this.#i,hello:()=>Vt(this.#c.token,this.#c.site,!e.hearsBytes),onHeard:(o,a)=>this.#A(o,a),onClosed:(o,a)=>this.#C(
o,a)}),this.#s.setTopology(r,t,n.site),this.#n=new Te(e,(...o)=>this.#l(...o)),this.#s.maintain(r,0)}get identity(){return this.#c}get isSettled(){
return this.#s.isSettled}get newestCatalog(){return this.#h}get nearestNode(){return this.#s.choose(this.stats.calls,void 0,
void 0)?.node}start(e){let t=this.#e.now(),n=new ce(t,++this.stats.calls,e);return this.#n.isStopped?n.fail(vs):this.#o.
size>=this.#t?n.fail(y("overloaded","this client has too many calls under way")):(this.#o.set(n.serial,n),n.kind!=="watc\
h"&&this.#n.hold(t),this.#g(t,n)?.noteNewCall()),n}abandon(e,t){e.place!=="ended"&&this.#p(e).abandon(t)}noteLeader(e,t,n=t){
this.#d.size>=Li&&this.#d.clear(),this.#d.set(e.name,n<<16|t),this.#s.noteLeader(t)}setTopology(e){let t=this.#e.now();this.#k(
t,this.#s.setTopology(t,e,this.#c.site))}setIdentity(e,t){if(this.#n.isStopped)return;let n=this.#e.now(),i=this.#s.setTopology(
n,t,e.site);this.#c=e,this.#k(n,[...i,...this.#s.closeAll(n)]),this.#s.maintain(n,0)}redialAvoided(){let e=y("not_servin\
g","every node has asked to be avoided");for(let t of this.#s.streams)t.standing!==E.Avoided||!t.isIdle||this.#s.close(this.#e.
now(),t.node,e)}close(){this.#n.stop();for(let e of this.#o.values())this.abandon(e,vs);this.#s.closeAll(this.#e.now())}#l(e,t,n){
if(this.#r.onTick(e),n)for(let r of this.#i.takeDue(e))this.#b(e,r);let i=e<this.#f||this.#s.isZoneStarved(e);for(let r of this.#s.
streams)this.#I(e,r,t,i);this.#s.maintain(e,t)}#w(e){let t=this.#d.get(e.route.name);if(t===void 0)return;let n=t&65535;
if(this.#s.wayTo(n)==="direct")return n;let i=this.#s.standIn(n,t>>>16);return i?.hasRoom&&!i.isStalled?i.node:n}#y(e){if(e.
kind==="watch")return"watch";let t=this.#d.get(e.route.name);return t===void 0?"unknown":this.#s.wayTo(t&65535)}#g(e,t){
t.destination=`${this.#y(t)}/${t.route.keyspace}`;let n=this.#w(t)??this.#s.siteLeader,i=this.#s.choose(t.route.hash,n,t.
leaving);if(!i){t.place="parked",this.#a.add(t),this.#i.set(t,t.cutoff);return}return i.isStalled&&i.hasRoom&&(i=this.#M(
e,t,i.node,"stallHedge")??i),i.offer(e,t),i}#x(e){let t=[...this.#a,...this.#s.streams.flatMap(i=>i.movable(e))];t.sort(
(i,r)=>i.waitingSince-r.waitingSince);let n=t.filter(i=>e<i.cutoff);for(let i of t)e<i.cutoff?this.#m(i):this.#E(i);for(let i of n)
this.#g(e,i)}#M(e,t,n,i){if(!t.mayHedge(e)||e<this.#f)return;let r=a=>!a.isStalled&&a.hasRoom,o=this.#s.choose(t.route.hash,
this.#w(t),n,r);if(!(!o||o.node===n||!this.#r.spend(i)))return this.stats.hedges++,o}#S(e,t,n){let i=this.#M(e,t,t.node,
n);return i?(this.#m(t),t.waitingSince=e,i.offer(e,t),!0):!1}#_(e,t){let n=t.retryNeed;e>=t.cutoff?this.#E(t):!n||this.#r.
spend(n)?(this.stats.retries++,t.wasRetried=n!==void 0,t.waitingSince=e,this.#g(e,t)):this.#i.set(t,Math.min(e+T(this.#e,
_s),t.cutoff))}#E(e){e.place==="held"?(this.stats.overloads++,this.#p(e).fail(He(e.node))):e.place==="parked"&&this.#s.bestStanding===
E.Avoided?this.#p(e).fail(y("not_serving","every node has asked to be avoided")):e.hasError?this.#p(e).fail(this.#u):(this.#m(
e),this.#i.set(e,e.deadline))}#b(e,t){if(e<this.#f&&t.renew(e)&&t.place!=="resting")return this.#i.set(t,t.place==="sent"?
t.deadline:t.cutoff);if(t.place==="held"||t.place==="parked")return this.#E(t);if(e>=t.deadline){let n=y("timed_out",`no\
 answer came from n${t.node} in time`),i=t.place==="sent"?n:this.#u;this.#p(t).fail(i)}else if(t.place==="resting")this.#_(
e,t);else if(!this.#S(e,t,"overdueHedge")){let n=e+T(this.#e,_s);this.#i.set(t,t.mayHedge(n)?n:t.deadline)}}#A(e,t){let n=this.#e.
now(),{standing:i}=e;if(t){e.advise(t.advice),t.catalogVersion>this.#h.version&&(this.#h={version:t.catalogVersion,node:e.
node});for(let r of t.down??[])this.#s.stream(r)?.keepalive.onSaidDown();for(let r of t.replies)this.#R(n,e,r)}e.onHeard(
n,t?t.pong?"pong":"batch":"part"),(t?.receiving||e.keepalive.isInSlowMessage(n))&&(this.#f=n+Ci),e.standing!==i&&this.#x(
n)}#R(e,t,n){let i=this.#o.get(At(n.tag));if(!i)return;let r=i.onReply(e,t.node,n),o=(n.response??n.error)?.leader;if(o!==
void 0&&this.noteLeader(i.route,o,n.successor),n.response)return this.#r.onSuccess(r&&i.wasRetried),this.#p(i).succeed(n.
response);let a=n.error??{reason:"unspecified",fate:"unknown",message:"no response"};a.reason==="no_such_keyspace"&&(a={
...a,fate:"refused"}),i.onError(a),r&&this.#T(e,i,t,a)}#T(e,t,n,i){this.#m(t);let r=i.reason==="overloaded",o=i.fate==="\
refused"||i.reason==="request_id_expired"||i.reason==="request_id_from_future"||r&&n.isInExcess;r&&(this.stats.overloads++,
t.leaving=void 0),t.excuse(i.retryAfterMs??0);let a=e+(i.retryAfterMs??0)+T(this.#e,t.backoffMs);o||a>=t.cutoff?this.#E(
t):this.#i.set(t,a)}#I(e,t,n,i){t.sendHeld(e);let{hasRoom:r,keepalive:o,node:a}=t;for(let d of t.findExcess(e))this.#E(d);
if(t.pingIfDue(e))return;let c=o.judge(e,n,i);if(c===_.Stalled){let d=r?t.awaited.filter(u=>u.mayHedgeStall):[];for(let u of d)
this.#S(e,u,"stallHedge")}else if(c!==void 0){if(this.#u=y("unreachable",`n${a} went silent`),c===_.Dead)return this.#s.
close(e,a,this.#u);this.stats.silences++,this.#v(e,t.awaited)}}#C(e,t){if(e&&(t.reason==="malformed"||t.reason==="reques\
t_too_large")&&(t=y("unreachable",t.message)),this.#u=t,this.#k(this.#e.now(),e?[e]:[]),t.fate==="refused"&&this.#s.bestStanding>
E.Slow)for(let n of this.#a)this.#p(n).fail(t)}#k(e,t){if(t.length!==0){for(let n of t.flatMap(i=>i.held))n.place="parke\
d",this.#a.add(n);this.#v(e,t.flatMap(n=>n.awaited))}}#v(e,t){for(let n of t)this.#m(n);for(let n of t)this.#_(e,n);this.#x(
e)}#m(e){e.place==="parked"?this.#a.delete(e):e.place!=="resting"&&this.#s.stream(e.node)?.forget(e),e.place==="sent"&&(e.
leaving=e.node),e.place="resting"}#p(e){return this.#m(e),this.#i.clear(e),this.#o.delete(e.serial),e.kind!=="watch"&&this.#n.
release(),e}};var j=Array.from({length:256},(s,e)=>e.toString(16).padStart(2,"0")),qi=10,Ce=new Uint8Array(256*qi),rt=Ce.length;function bs(s){
rt===Ce.length&&(crypto.getRandomValues(Ce),rt=0);let e=()=>Ce[rt++],t=()=>j[e()]+j[e()],n=Math.floor(s).toString(16).padStart(
12,"0"),i=j[112|e()&15]+j[e()],r=j[128|e()&63]+j[e()];return`${n.slice(0,8)}-${n.slice(8)}-${i}-${r}-${t()}${t()}${t()}`}var Pi=5e3,Ni=2e5,Oi=250,$i=500,As=10,Rs=3,Le=class s{dispatcher;timeoutMs;#e;#t;#s;#i;#n=new AbortController;#r=new WeakMap;#o;#a;static async open(e,t,n){
let{addresses:i,signal:r,timeoutMs:o=Pi}=t,a=t.token.trim(),c={urls:gs(i),token:a,timeoutMs:o,signal:r,urlOf:n},d=await G(
e,c),u=t.site??d.node?.site??"";u&&!d.topology.zones.some(w=>w.sites.includes(u))&&(d=await G(e,{...c,site:u}));let h=await ys(
e,c,d,u),l=h.follow(d),g=new s(e,c,h,l,{...t,token:a,site:u}),f=e.now()+Oi;for(;!g.dispatcher.isSettled&&e.now()<f;)await F(
e,1);return g}constructor(e,t,n,i,{token:r,site:o,maxCalls:a=Ni,now:c=Date.now}){this.dispatcher=new Ie(e,i,{token:r,site:o},
a),this.timeoutMs=t.timeoutMs,this.#e=e,this.#t={...t,signal:this.#n.signal},this.#s=n,this.#i=c,this.#o=i,this.#u()}get topology(){
return this.#o}newRequestId(){return bs(this.#i())}setSite(e){let{identity:t}=this.dispatcher;if(e!==t.site){if(!this.#o.
zones.some(n=>n.sites.includes(e))){this.#a=e;let n=`this client has not heard of a site named "${e}": if it is new, try\
 again`;throw new m(y("no_such_site",n))}this.dispatcher.setIdentity({...t,site:e},this.#o)}}call(e,t,n,{signal:i,timeoutMs:r=this.
timeoutMs,onTrace:o,isPatient:a=e==="watch"}={},c){return new Promise((d,u)=>{if(!(r>0&&r<1/0))throw new RangeError("tim\
eoutMs is not a time");if(i?.aborted)throw new m(V(i));let h={kind:e,route:t,request:n,requestId:c,timeoutMs:r,isPatient:a,
onTrace:o,resolve:d,reject:u};i?this.#d(h,i):this.dispatcher.start(h)})}pause(e,t){return F(this.#e,T(this.#e,e),t)}close(){
this.#n.abort(),this.dispatcher.close()}#d(e,t){let n=this.#r.get(t)??this.#c(t),i=()=>this.dispatcher.abandon(r,V(t));n.
add(i);let r=this.dispatcher.start({...e,resolve(o){n.delete(i),e.resolve(o)},reject(o){n.delete(i),e.reject(o)}})}#c(e){
let t=new Set;return e.addEventListener("abort",()=>t.forEach(n=>n()),{once:!0}),this.#r.set(e,t),t}async#u(){let{signal:e}=this.#n,
t=new Set;for(let n=0;!e.aborted;){await F(this.#e,$i,e);let{newestCatalog:i,nearestNode:r,identity:o}=this.dispatcher;n=
r===void 0?n+1:0,n%Rs===Rs-1&&this.dispatcher.redialAvoided();let c=n%As===As-1,d=this.#a;if(this.#a=void 0,i.version<=this.#o.
catalogVersion&&!c&&!d)continue;let u=[i.node,r??-1].map(f=>this.#o.nodes.get(f)),h=new Set([...this.#o.nodes.values()].
map(f=>f.url));h.forEach(f=>t.add(f)),this.#s.seeds.forEach(f=>t.delete(f));let l=this.#t.urls.filter(f=>h.has(f)||!t.has(
f)),g=[...u.flatMap(f=>f?.url??[]),...l.length?l:h];try{let f={...this.#t,urls:g,token:o.token,site:d},w=await G(this.#e,
f),p=w.topology.catalogVersion-this.#o.catalogVersion,M=w.url!==this.#s.url&&this.#s.seeds.includes(w.url);if(e.aborted||
p<=0&&!M)continue;let A=p>0?w:{...w,topology:this.#o},C=this.#s.follow(A);this.dispatcher.setTopology(C),this.#o=C}catch(f){
if(!(f instanceof m))throw f}}}};var Di={...ls,hearsBytes:!1,async get(s,e,t){return(await fetch(s,{headers:e,signal:t,cache:"no-store"})).text()},open(s,e,{
onOpen:t,onMessage:n,onClose:i}){let r=new WebSocket(s,e),o=". Is the node up, and this page's origin in its --allow-ori\
gin?";return r.binaryType="arraybuffer",r.onopen=()=>{o="",t()},r.onmessage=({data:a})=>n(new Uint8Array(a)),r.onclose=({
code:a})=>i(`the socket closed with code ${a}${o}`),r}};async function Ts(s){let e=(t,n)=>n??`https://${t}`;return new xe(
await Le.open(Di,s,e))}var v=s=>document.getElementById(s),Bi=s=>new Promise(e=>setTimeout(e,s)),Is=(s,e)=>Math.hypot(s.x-e.x,(s.y-e.y)/2),at=s=>JSON.
parse(s.text),ct=s=>{v("trouble").textContent=s.message};addEventListener("unhandledrejection",({reason:s})=>ct(s));addEventListener(
"error",({error:s})=>ct(s));async function Cs(s){let e={authorization:`Bearer ${location.hash.split("=")[1]}`},t=await(await fetch(
s,{method:"POST",headers:e})).json();if(t.error)throw new Error(t.error.message);return t}var{name:te,token:Ui,addresses:Hi}=await Cs(
"/game/join"),Oe=await Ts({addresses:Hi,token:Ui,site:"paris"}),Ls=Oe.partition("local","game/world"),qs=s=>Oe.partition(
"local",`game/player/${s}`),dt=qs(te),Ps=[...document.querySelectorAll("section")],b={x:5,y:20+Math.random()*60},qe={...b},
ot=new Map,Ne=[],Pe,Ns=(s,e)=>dt.put(`input/${s}`,e);function zi(){let s=Math.min(1,.9/Is(b,qe));b.x+=(qe.x-b.x)*s,b.y+=
(qe.y-b.y)*s,ut(te,"player me",b).textContent=te,Oe.setSite(Ps[Math.min(2,Math.floor(b.x/100*3))].dataset.site)}async function Fi(){
let s=performance.now();({leader:Pe}=await dt.put("input/position",JSON.stringify(b),{ttlMs:1e4}));let e=Oe.topology.nodes.
get(Pe??-1);v("latency").textContent=`${(performance.now()-s).toFixed(0)} ms`,v("leader").textContent=`n${Pe} in ${e?.site}`,
v("trouble").textContent="";for(let t of Ps)t.classList.toggle("leads",e?.zone.endsWith(t.dataset.site)===!0);for(let t of ot.
values())Is(b,at(t))<2&&await Ns(t.key,te)}async function Gi(){for await(let{items:s}of Ls.mirror({prefix:"lantern/"})){
for(let e of ot.keys())s.has(e)||Os(e);for(let[e,t]of s)ut(e,"lantern",at(t));ot=s}}async function Ki(){for await(let{items:s}of dt.
mirror({prefix:"lantern/"}))Ne=[...s.keys()],v("lanterns").textContent=String(Ne.length)}async function ji(){let s=new Set(
[te]);for await(let{items:e}of Ls.mirror({prefix:"player/"}))for(let t of e.keys()){let n=t.slice(7);s.has(n)||(s.add(n),
Vi(n).finally(()=>s.delete(n)))}}async function Vi(s){for await(let{items:e}of qs(s).mirror({prefix:"input/position"})){
let t=e.get("input/position");if(!t)return Os(s);let n=ut(s,"player",at(t));n.textContent=s,n.onclick=i=>{i.stopPropagation(),
Ne[0]&&Ns(Ne[0],s)}}}function ut(s,e,{x:t,y:n}){let i=v(s)??v("map").appendChild(document.createElement("div"));return Object.
assign(i.style,{left:`${t}%`,top:`${n}%`}),Object.assign(i,{id:s,className:e})}function Os(s){document.getElementById(s)?.
remove()}v("map").onclick=({clientX:s,clientY:e})=>{let{left:t,top:n,width:i,height:r}=v("map").getBoundingClientRect();
qe={x:(s-t)/i*100,y:(e-n)/r*100}};v("kill").onclick=()=>Cs(`/demo/kill/node/${Pe}`);v("again").setAttribute("href",location.
href);setInterval(zi,30);for(let s of[Gi,Ki,ji])s();for(;;)await Promise.all([Fi().catch(ct),Bi(100)]);
